// benchmarks/bindings/run.sh runs this, with the address, the number of rooms to follow, and a node to kill.
import assert from "node:assert/strict";

import { connect } from "flotilla";

const [address, rooms, victim] = [process.argv[2], Number(process.argv[3]), Number(process.argv[4])];
const client = await connect(address, { timeoutMs: 60_000 });
const value = "x".repeat(100);

/** Makes the calls numbered below `count`, a thousand at a time. */
async function inFlight(count, call) {
  let next = 0;
  await Promise.all(Array.from({ length: 1000 }, async () => {
    while (next < count) await call(next++);
  }));
}

for (const count of [200_000, 500_000, 500_000]) {
  const [began, cpu] = [performance.now(), process.cpuUsage()];
  await inFlight(count, (at) => client.append(`busy/${at % 10_000}`, "m", value));
  const { user, system } = process.cpuUsage(cpu);
  console.log(`${Math.round((1000 * count) / (performance.now() - began))} writes/s, ${((user + system) / count).toFixed(1)} µs of CPU each`);
}

const [began, written, followers] = [performance.now(), [], []];
for (let room = 0; room < rooms; room++) followers.push(client.follow(`room/${room}`, "m"));
for (let round = 0; round < 3; round++) {
  const records = followers.map((it) => it.next());
  await inFlight(rooms, async (room) => {
    if (round === 1 && room === rooms >> 1) process.kill(victim, "SIGKILL");
    written[room] = await client.append(`room/${room}`, "m", value);
  });
  assert.deepEqual((await Promise.all(records)).map((it) => it.value.position), written);
}
console.log(`followed 3 records in each of ${rooms} rooms through a failover in ${((performance.now() - began) / 1000).toFixed(1)} s`);
await client.close();
