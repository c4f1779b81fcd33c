// Writes, follows, reads and trims a room through the installed npm package.
import assert from "node:assert/strict";

import { connect } from "flotilla";

const [client, positions] = [await connect(process.env.FLOTILLA_ADDR), []];
for (let n = 0; n < 100; n++) positions.push(await client.append("node", "messages", `message ${n}`));
const followed = client.follow("node", "messages");
for (const [n, position] of positions.entries()) {
  const { value: record } = await followed.next();
  assert.deepEqual([record.position, String(record.value)], [position, `message ${n}`]);
}
await client.trim("node", "messages", positions[90]);
assert.deepEqual((await client.read("node", "messages")).records.map((it) => it.position), positions.slice(90));
console.log("100 messages written, followed and trimmed");
