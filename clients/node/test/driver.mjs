// Lets the suite in faults/shipped, which defines its input and output, drive the Node client.
import { createInterface } from "node:readline";

import { Batch, connect } from "flotilla";

console.log();
const client = await connect(process.argv.at(-1));

async function count(names) {
  let total = 0;
  while (!(await names.next()).done) total++;
  return total;
}

const firstKey = async (room, reverse) => (await client.scanPage(room, { reverse })).items[0]?.version;
const steps = {
  put: (room) => client.put(room, "key", ""),
  get: async (room) => (await client.get(room, "key"))?.version,
  "put-if": (room, last) => client.put(room, "key", "", { ifVersion: last }),
  scan: (room) => firstKey(room, false),
  "scan-back": (room) => firstKey(room, true),
  "get-many": async (room) => {
    const [item] = await client.readMany([{ partition: room, key: "key" }]);
    if (item instanceof Error) throw item;
    return item?.version;
  },
  "count-if": async (room) => (await client.write(room, new Batch().ifExists("key").increment("count")))[0].counter,
  add: (room) => client.append(room, "notes", ""),
  "read-log": async (room) => (await client.read(room, "notes", { limit: 1 })).records[0]?.position,
  logs: (room) => count(client.logs(room)),
  partitions: (room) => count(client.partitions(room)),
  erase: (room, last) => client.erase(room, "notes", last),
};

async function serve(id, verb, room, ...rest) {
  const answer = (position = 0, value = "-") => console.log(`${id} ok ${position} ${value.toString("latin1", 0, 256).replace(/\.+$/, "")}`);
  if (verb === "append") {
    const value = rest[0].padEnd(Number(rest[1]), ".");
    const batch = new Batch().append("log", value);
    for (let key = 0; key < Number(rest[2]); key++) batch.put(String(key), value);
    answer((await client.write(room, batch))[0].version);
  } else if (verb === "latest") {
    const [record] = (await client.read(room, "log", { limit: 1 })).records;
    answer(record?.position, record?.value);
  } else if (verb === "step") {
    answer(await (steps[rest[0]] ?? ((it) => client.dropPartition(it)))(room, BigInt(rest[1])));
  } else {
    for await (const record of client.follow(room, "log")) answer(record.position, record.value);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const words = line.split(" ");
  serve(...words).catch((error) => console.log(`${words[0]} ${error.outcomeUnknown ? "unknown" : "failed"} ${error.message}`));
}
process.exit();
