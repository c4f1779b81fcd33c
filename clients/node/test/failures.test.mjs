// What a caller is told when nodes fail, or when it gives up.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "flotilla";

import { collect, startCluster } from "./cluster.mjs";

const cluster = await startCluster();
after(() => cluster.stop());
afterEach(() => cluster.resume());
const patient = () => connect(cluster.address, { timeoutMs: 60_000 });

test("appends and a follow go through the loss of their leader, each record once", async () => {
  const client = await patient();
  const followed = collect(client.follow("failover", "m"), 2000);
  const appends = (first) => Promise.all(Array.from({ length: 1000 }, (_, at) => client.append("failover", "m", String(first + at))));
  const positions = await appends(0);
  cluster.pause([cluster.leader("failover")]);
  positions.push(...(await appends(1000)));
  const records = await followed;
  assert.ok(records.every((it, at) => positions[Number(it.value)] === it.position && (at === 0 || records[at - 1].position < it.position)));
});

test("an aborted write is in doubt, and its request id settles it", async () => {
  const [client, controller] = [await patient(), new AbortController()];
  await client.increment("abort", "count");
  cluster.pause(cluster.nodes);
  const write = client.increment("abort", "count", 1, { signal: controller.signal }).catch((error) => error);
  await sleep(200);
  controller.abort("enough");
  const { reason, outcomeUnknown, requestId, cause } = await write;
  assert.deepEqual([reason, outcomeUnknown, cause], ["ABORTED", true, "enough"]);

  cluster.resume();
  const again = () => client.increment("abort", "count", 1, { requestId });
  assert.deepEqual([await again(), await again()], [2n, 2n]);
  await assert.rejects(client.increment("abort", "count", 1, { signal: controller.signal }), { reason: "ABORTED", outcomeUnknown: false });
  assert.equal(String((await client.get("abort", "count")).value), "2");
});

test("one signal ends any number of iterators that are waiting", async () => {
  const [client, controller] = [await patient(), new AbortController()];
  const waiting = Array.from({ length: 50 }, (_, at) => client.follow(`quiet/${at}`, "m", { signal: controller.signal }).next());
  await sleep(200);
  controller.abort();
  await Promise.all(waiting.map((it) => assert.rejects(it, { reason: "ABORTED", outcomeUnknown: false })));
});

test("closing ends calls and iterators, and says which writes are in doubt", async () => {
  const client = await patient();
  await client.put("close", "k", "");
  cluster.pause(cluster.nodes);
  const closed = (call, outcomeUnknown) => assert.rejects(call, { reason: "CLOSED", outcomeUnknown });
  const ended = [closed(client.put("close", "k", ""), true), closed(client.get("close", "k"), false), closed(client.follow("close", "m").next(), false)];
  await sleep(200);
  ended.push(closed(client.put("close", "k", "unsent"), false));
  await Promise.all([client.close(), client.close(), ...ended, closed(client.put("close", "k", ""), false)]);
});

test("connecting fails with the address, or with what is wrong with it", async () => {
  cluster.pause(cluster.nodes);
  await assert.rejects(connect(cluster.address, { timeoutMs: 300 }), { reason: "CANNOT_CONNECT", message: new RegExp(cluster.nodes[0].addr) });
  cluster.resume();
  await assert.rejects(connect(`other@${cluster.address}`, { timeoutMs: 60_000 }), { message: /has never had the name/ });
  for (const [address, options] of [["Upper@a:1"], [[]], [undefined], [cluster.address, { token: "t" }], [cluster.address, { timeoutMs: 0 }]]) {
    await assert.rejects(connect(address, options), { reason: "INVALID" });
  }
});

test("a secured cluster takes a certificate or a token, within its rights", async (context) => {
  const secured = await startCluster("--secure");
  context.after(() => secured.stop());
  const file = (name) => join(secured.dir, "certs", name);
  const trust = { tlsCa: file("ca.crt"), timeoutMs: 60_000 };
  const admin = await connect(secured.address, { ...trust, tlsCert: file("client.admin.crt"), tlsKey: file("client.admin.key") });
  await admin.put("room", "k", "v");
  await assert.rejects(connect(secured.address, { ...trust, token: "wrong" }), { reason: "UNAUTHENTICATED" });

  const token = secured.run("cert", "token", "chat", "--role", "read", "--dir", file(""));
  let reader; // Nodes look for new users once a second.
  while (!(reader ??= await connect(secured.address, { ...trust, token }).catch(() => sleep(100))));
  await assert.rejects(reader.put("room", "k", ""), { reason: "DENIED", outcomeUnknown: false });
});

test("after a recovery the old address is refused, and a follower at the new one is told where lost writes began", async (context) => {
  const own = await startCluster();
  context.after(() => own.stop());
  const { name } = JSON.parse(own.run("status", "--json"));
  const old = await connect(`${name}@${own.address}`, { timeoutMs: 60_000 });
  const kept = await old.append("room", "m", "kept");
  const { address } = JSON.parse(own.run("recover", "--went-back", "--accept-data-loss", "--json", "--timeout", "60s"));
  await assert.rejects(old.get("room", "k"), { reason: "RENAMED" });
  await assert.rejects(old.append("room", "m", "refused"), { reason: "RENAMED", outcomeUnknown: false, message: new RegExp(address.split("@")[0]) });
  await assert.rejects(collect(old.changes()), { reason: "RENAMED" });

  const client = await connect(address, { timeoutMs: 60_000 });
  const [later, lost] = [await client.append("room", "m", "later"), kept + 2n ** 30n];
  const followed = client.follow("room", "m", { from: lost });
  const { kind, resumeFrom } = (await followed.next()).value;
  assert.ok(kind === "rewound" && resumeFrom < lost);
  for (const position of [kept, later].filter((it) => it >= resumeFrom)) assert.equal((await followed.next()).value.position, position);
  await assert.rejects(client.read("room", "m", { from: lost }), { reason: "INVALID", resumeFrom });
});
