// Every method that changes anything says that its outcome is unknown if its reply is lost.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { after, test } from "node:test";

import { Batch, Client, connect } from "flotilla";

import { startCluster } from "./cluster.mjs";

const cluster = await startCluster("--nodes", "1");
after(() => cluster.stop());

const MARK = "doubtful";
const batch = new Batch().delete("k");
const CHANGES = {
  write: [batch], put: ["k", ""], delete: ["k"], increment: ["k"], append: ["m", ""], trim: ["m", 1n], setMaxAge: ["m", 1], erase: ["m", 1n],
  replace: ["m", 1n, ""], dropLog: ["m"], dropKeys: [""], dropPartition: [], resetGroup: [], deleteGroup: [], writeMany: [],
};
const OTHERS = ["constructor", "close", "get", "read", "scanPage", "scan", "readMany", "logs", "partitions", "follow", "watch", "changes", "group", "groups"];

/** Stands in for the node. Once a connection has carried the mark, its replies are dropped. */
async function startRelay() {
  const relay = createServer((near) => {
    const far = createConnection(Number(cluster.address.split(":")[1]), "127.0.0.1");
    let isMarked = false;
    near.on("data", (bytes) => {
      far.write(bytes);
      if ((isMarked ||= bytes.includes(MARK))) relay.emit("marked");
    });
    far.on("data", (bytes) => isMarked || near.write(bytes.toString("latin1").replaceAll(cluster.address, relay.addr), "latin1"));
    for (const [one, other] of [[near, far], [far, near]]) one.unref().on("error", () => {}).on("close", () => other.destroy());
  });
  await once(relay.listen(0, "127.0.0.1").unref(), "listening");
  return Object.assign(relay, { addr: `127.0.0.1:${relay.address().port}` });
}

test("the table of changes lacks no method", () => {
  assert.deepEqual([...Object.keys(CHANGES), ...OTHERS].sort(), Object.getOwnPropertyNames(Client.prototype).sort());
});

for (const [method, rest] of Object.entries(CHANGES)) {
  test(`${method} is in doubt once it has been sent`, async () => {
    const relay = await startRelay();
    const client = await connect(relay.addr, { timeoutMs: 60_000 });
    const call = method === "writeMany" ? client.writeMany([{ partition: MARK, batch }]).then((it) => it[0]) : client[method](MARK, ...rest).catch((error) => error);
    await once(relay, "marked");
    await client.close();
    const { reason, outcomeUnknown } = await call;
    assert.deepEqual([reason, outcomeUnknown], ["CLOSED", true]);
  });
}
