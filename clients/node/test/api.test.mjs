// Every operation, against real nodes.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import { ABSENT, Batch, END, FlotillaError, connect, removes } from "flotilla";

import { collect, startCluster } from "./cluster.mjs";

const cluster = await startCluster();
after(() => cluster.stop());
const client = await connect(cluster.address, { timeoutMs: 60_000 });
const texts = (buffers) => buffers.map(String);
const values = (page) => texts(page.records.map((it) => it.value));

test("a guard on a number makes a repeat do nothing", async () => {
  const deliver = async (number) => client.write("ann", new Batch().ifBelow("at", number).put("at", String(number)).increment("unread"));
  for (const number of [-1, 0n, 2n ** 62n - 1n, 2n ** 62n]) {
    await deliver(number);
    await assert.rejects(deliver(number), { reason: "GUARD_FAILED", guard: 0 });
  }
  for (const number of [2n ** 63n, 2 ** 62, 0.5]) await assert.rejects(deliver(number), { reason: "INVALID" });
  await client.put("ann", "at", "soon");
  await assert.rejects(deliver(5), { reason: "NOT_A_COUNTER" });
  assert.equal(await client.increment("ann", "unread", 0), 4n);
});

test("keys are put, guarded, counted and deleted", async () => {
  const version = await client.put("keys", "topic", "Böats", { ifVersion: ABSENT });
  assert.deepEqual(await client.get("keys", "topic"), { key: Buffer.from("topic"), value: Buffer.from("Böats"), version });
  const refusal = { reason: "GUARD_FAILED", outcomeUnknown: false, guard: 0, version };
  await assert.rejects(client.put("keys", "topic", "Ships", { ifVersion: ABSENT }), refusal);
  await assert.rejects(client.increment("keys", "topic"), { reason: "NOT_A_COUNTER" });
  await client.delete("keys", "topic", { ifVersion: version });
  assert.equal(await client.get("keys", "topic"), undefined);

  assert.equal(await client.increment("keys", "count", -(2n ** 63n)), -(2n ** 63n));
  assert.equal(await client.increment("keys", "count", 1), 1n - 2n ** 63n);
  await assert.rejects(client.increment("keys", "count", -2), { reason: "COUNTER_OVERFLOW" });
});

test("a scan crosses pages in both directions, and stops at its limit", async () => {
  const keys = Array.from({ length: 2500 }, (_, at) => `in/${String(at).padStart(4, "0")}`);
  await client.write("scan", ["a", ...keys, "z"].reduce((batch, key) => batch.put(key, ""), new Batch()));
  const scan = async (range) => texts((await collect(client.scan("scan", range))).map((it) => it.key));
  assert.deepEqual(await scan({ prefix: "in/" }), keys);
  assert.deepEqual(await scan({ prefix: "in/", reverse: true, limit: 1200 }), keys.toReversed().slice(0, 1200));
  assert.deepEqual(await scan({ prefix: "in/", start: "in/0007", end: "in/0009" }), ["in/0007", "in/0008"]);
  await client.dropKeys("scan", "in/");
  assert.deepEqual(await scan(), ["a", "z"]);
});

test("a log is appended to, read, edited, trimmed and dropped", async () => {
  const first = await client.append("log", "m", "a", { time: new Date(1000) });
  const [second, third] = (await client.write("log", new Batch().ifLogEndsAt("m", first).append("m", "b").append("m", "c"))).map((it) => it.version);
  assert.deepEqual(values(await client.read("log", "m", { limit: 2 })), ["b", "c"]);
  assert.deepEqual(values(await client.read("log", "m", { before: second })), ["a"]);
  assert.deepEqual(values(await client.read("log", "m", { since: 1001 })), ["b", "c"]);

  await client.replace("log", "m", second, "B");
  const end = await client.erase("log", "m", third);
  await assert.rejects(client.erase("log", "m", third), { reason: "NO_SUCH_RECORD" });
  const edited = await client.read("log", "m", { from: 0n, edits: true });
  assert.deepEqual(edited.records.map((it) => [it.kind, String(it.value), it.target]), [
    ["data", "a", undefined], ["data", "B", undefined], ["erased", "", undefined], ["replacement", "", second], ["erasure", "", third],
  ]);
  assert.deepEqual([edited.end, edited.records[0].timeMs], [end, 1000]);

  assert.equal(await client.trim("log", "m", second), second);
  assert.equal((await client.read("log", "m", { from: 0n })).trimmedBefore, second);
  assert.deepEqual(texts(await collect(client.logs("log"))), ["m"]);
  await client.dropLog("log", "m");
  assert.deepEqual(await collect(client.logs("log")), []);
});

test("keys and records expire, unless their lifetime is endless", async () => {
  await client.write("ages", new Batch().put("kept", "", { ttlMs: Infinity }).setMaxAge("kept", Infinity).append("kept", "").append("brief", ""));
  await client.setMaxAge("ages", "brief", 0.5);
  await client.put("ages", "brief", "", { ttlMs: 0.5 });
  while ((await client.get("ages", "brief")) || (await client.read("ages", "brief")).records.length > 0);
  assert.ok((await client.get("ages", "kept")) && (await client.read("ages", "kept")).records.length === 1);
});

test("partitions are listed and dropped, and each of many reads fails by itself", async () => {
  await Promise.all(["many/1", "many/2", "many/3"].map((room) => client.write(room, new Batch().put("k", room).append("m", room))));
  await client.dropPartition("many/3");
  assert.deepEqual(texts(await collect(client.partitions("many/"))).sort(), ["many/1", "many/2"]);
  const [item, absent, failed, page, keys] = await client.readMany([
    { partition: "many/1", key: "k" }, { partition: "many/3", key: "k" }, { partition: "many/1", key: "k".repeat(2000) },
    { partition: "many/2", log: "m" }, { partition: "many/2", keys: {} },
  ]);
  assert.deepEqual([String(item.value), absent, values(page), String(keys.items[0].key)], ["many/1", undefined, ["many/2"], "k"]);
  assert.ok(failed instanceof FlotillaError && failed.reason === "INVALID");
});

test("a follow gives what there is, a trim, and then what comes", async () => {
  const [, kept] = [await client.append("follow", "m", "a"), await client.append("follow", "m", "b")];
  await client.trim("follow", "m", kept);
  const records = client.follow("follow", "m");
  assert.deepEqual((await records.next()).value, { kind: "trimmed", before: kept });
  assert.equal((await records.next()).value.position, kept);
  const [next, later] = await Promise.all([records.next(), client.append("follow", "m", "c")]);
  assert.equal(next.value.position, later);
  await records.return();

  let [news] = [];
  collect(client.follow("follow", "m", { from: END }), 1).then((it) => ([news] = it));
  while (!news) await client.append("follow", "m", "new");
  assert.equal(String(news.value), "new");
});

test("a watch gives a prefix's state and then its changes", async () => {
  await client.put("watch", "online/ann", "yes");
  const events = client.watch("watch", "online/", { prefix: true });
  const next = async () => Object.values((await events.next()).value).slice(0, 2).map(String);
  assert.deepEqual([await next(), await next(), await next()], [["reset"], ["item", "online/ann"], ["caughtUp"]]);
  await client.delete("watch", "online/ann");
  assert.deepEqual(await next(), ["absent", "online/ann"]);
  await events.return();
});

test("a feed goes on from the cursor of any batch, and tells what was deleted meanwhile", async () => {
  const catchUp = async (cursor) => {
    const batches = [];
    for await (const batch of client.changes({ prefix: "feed/", cursor })) if (batches.push(batch) && batch.shardsBehind === 0) return batches;
  };
  const changes = (batches) => batches.flatMap((it) => it.changes);
  const puts = (batches) => changes(batches).filter((it) => it.kind === "put");
  const rooms = Array.from({ length: 40 }, (_, at) => `feed/${at}`);
  await Promise.all(rooms.map((room) => client.put(room, "old", "")));
  const first = await catchUp();
  assert.equal(puts(first).length, 40);
  for (const [at, batch] of first.entries()) {
    const all = [...puts(first.slice(0, at + 1)), ...puts(await catchUp(batch.cursor()))];
    assert.deepEqual(texts(all.map((it) => it.partition)).sort(), rooms.toSorted());
  }

  await client.write("feed/7", new Batch().delete("old").put("new", ""));
  const joined = Buffer.concat([...new Map(first.flatMap((it) => [...it.moved])).values()]);
  const later = await catchUp(joined);
  assert.deepEqual(texts(puts(later).map((it) => it.name)), ["new"]);
  const isGone = (put) => changes(later).some((it) => it.scope && removes(it.scope, put.token, put.name, put.version));
  assert.deepEqual(texts(puts([...first, ...later]).filter(isGone).map((it) => it.partition)), ["feed/7"]);
  await assert.rejects(catchUp(Buffer.from("nonsense")), { reason: "INVALID" });
});

test("what cannot be sent as it was meant is refused, and fails no other call of its tick", async () => {
  const refused = [
    client.put("bad", "\ud83d", ""), client.put("bad", "k", 7), client.put("bad", undefined, ""), client.put("bad", "k", "", { ttlMs: -1 }), client.put("bad", "k", "", { ttlMs: 0 }),
    client.put("bad", "k", "", { ifVersion: 2n ** 64n }), client.trim("bad", "m", 2 ** 53 + 2), client.trim("bad", "m", -1n),
    client.increment("bad", "k", 1.5), client.increment("bad", "k", 2n ** 63n), client.setMaxAge("bad", "m", NaN),
    client.put("bad", "k", Buffer.alloc(2 << 20)), client.write("bad", new Batch()), client.write("bad", {}),
    client.put("bad", "k", "", { requestId: "id" }), client.put("bad", "k", "", { requestId: 7 }), client.get("bad", "k", { signal: {} }),
    client.read("bad", "m", { from: 1n, before: 2n }), client.read("bad", "m", { limit: 0 }), client.read("bad", "m", { limit: -1 }),
    client.follow("bad", "m", { edits: "yes" }).next(), client.changes({ slice: 1 }).next(),
  ].map((call) => assert.rejects(call, { name: "FlotillaError", reason: "INVALID", outcomeUnknown: false }));
  await Promise.all([client.put("good", "k", ""), ...refused]);
  assert.deepEqual(await collect(client.partitions("bad")), []);
});

test("a buffer or a batch that is changed after a call is sent as it was", async () => {
  const [bytes, batch] = [Uint8Array.of(1), new Batch().increment("count")];
  const calls = [client.put("reuse", "k", bytes), client.write("reuse", batch)];
  bytes[0] = 2;
  batch.increment("count");
  assert.equal((await Promise.all(calls))[1].length, 1);
  assert.deepEqual([...(await client.get("reuse", "k")).value], [1]);
});

test("each of many writes is applied by itself, and one that fails says at which step", async () => {
  await client.put("fan/2", "count", "soon");
  const batch = new Batch().ifBelow("at", 1).put("at", "1").increment("count");
  const [first, second] = await client.writeMany(["fan/1", "fan/2"].map((partition) => ({ partition, batch })));
  assert.deepEqual([first[1].counter, second.reason, second.step], [1n, "NOT_A_COUNTER", 2]);
});

test("a group gives again what was not acknowledged, and takes no word about an earlier batch", async () => {
  await client.append("push/1", "m", "before");
  const member = client.group("push", { prefix: "push/", log: "m", fromNow: true, member: "ann" });
  const records = (batch) => texts(batch.changes.filter((it) => it.kind === "record").map((it) => it.value));
  const nextWithRecords = async (from) => {
    for (;;) {
      const { value } = await from.next();
      if (records(value).length > 0) return value;
      await value.acknowledge();
    }
  };
  await (await member.next()).value.acknowledge();
  await client.append("push/1", "m", "after");
  const [first, again] = [await nextWithRecords(member), await nextWithRecords(member)];
  assert.deepEqual([records(first), records(again)], [["after"], ["after"]]);
  assert.deepEqual([await first.acknowledge(), await again.renew(), await again.acknowledge()], [false, true, true]);
  const [{ name, prefix, log, members }] = await client.groups();
  assert.deepEqual(texts([name, prefix, log, members[0].name]), ["push", "push/", "m", "ann"]);
  await assert.rejects(client.deleteGroup("push"), { reason: "INVALID" });

  await client.resetGroup("push");
  assert.deepEqual(records(await nextWithRecords(member)), ["before", "after"]);
  await member.return();
  assert.deepEqual([await client.deleteGroup("push"), await client.deleteGroup("push")], [true, false]);
});

test("a huge string is refused, and empties no other call of its tick", async () => {
  const huge = "x".repeat(360e6);
  await Promise.all([assert.rejects(client.append("huge", "m", huge), { reason: "INVALID" }), client.append("beside", "m", "Ahoy")]);
  assert.deepEqual([values(await client.read("beside", "m")), values(await client.read("", ""))], [["Ahoy"], []]);
});

test("an iterator keeps to the names that it was given, though their buffer is filled anew", async () => {
  await client.write("first", Array.from({ length: 1001 }).reduce((batch, _, at) => batch.put(`k${at}`, "first"), new Batch().append("m", "first")));
  await client.write("other", new Batch().put("k0", "other").append("m", "other").append("n", ""));
  const name = Buffer.from("first");
  const iterators = [client.scan(name), client.follow(name, "m"), client.watch(name, "k0"), client.logs(name), client.partitions(name)];
  name.write("other");
  const [keys, records, states, logs, partitions] = await Promise.all(iterators.map((it, at) => collect(it, at === 1 || at === 2 ? 1 : Infinity)));
  assert.deepEqual([keys.length, ...texts([records[0].value, states[0].value, ...logs, ...partitions])], [1001, "first", "first", "m", "first"]);
});

test("times are sent as by every other client", async () => {
  for (const { micros, time_ms } of JSON.parse(readFileSync(new URL("../durations.json", import.meta.url))).times) {
    await client.append("times", "m", "", { time: micros / 1000 });
    assert.deepEqual((await client.read("times", "m", { since: micros / 1000 })).records.map((it) => it.timeMs), [time_ms]);
  }
});

test("a guard that a call cannot honour is refused", async () => {
  const [ifVersion, batch] = [7n, new Batch().put("k", "")];
  const calls = [
    client.append("unguarded", "m", "", { ifVersion }), client.increment("unguarded", "k", 1, { ifVersion }), client.write("unguarded", batch, { ifVersion }),
    client.put("unguarded", "k", "", { ifAbsent: true }), client.put("unguarded", "k", "", { if_version: 7n }), client.put("unguarded", "k", "", { ifVersion: undefined }),
    client.writeMany([{ partition: "unguarded", batch, ifVersion }]).then(([it]) => Promise.reject(it)), (async () => new Batch().put("k", "", { ifVersion }))(),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, { reason: "INVALID" })));
  assert.deepEqual(await collect(client.partitions("unguarded")), []);
});

test("one of many writes that cannot be sent fails by itself, and an error can be logged as JSON", async () => {
  const batch = new Batch().ifVersion("k", ABSENT).put("k", "");
  const writes = [{ partition: "\ud83d" }, { partition: "own", requestId: "6f1c09ab-0000-4000-8000-000000000000" }, { partition: "own" }];
  const outcomes = await client.writeMany(writes.map((it) => ({ ...it, batch })));
  assert.deepEqual(outcomes.map((it) => it.reason ?? it.length), ["INVALID", "INVALID", 1]);
  const refusal = await client.write("own", batch).catch((error) => error);
  assert.equal(JSON.parse(JSON.stringify(refusal)).version, String(outcomes[2][0].version));
});

test("an iterator that waits in a quiet room ends when its caller leaves", async () => {
  for (const leave of [(it) => it.return(), (it) => assert.rejects(it.throw(new Error("gone")), /gone/)]) {
    const watch = client.watch("quiet", "k");
    await watch.next().then(() => watch.next());
    const waiting = watch.next();
    await client.get("quiet", "k");
    await leave(watch);
    assert.deepEqual(await waiting, { done: true, value: undefined });
  }
});

test("the event loop gets turns while answers come faster than they are handled", async () => {
  await client.put("busy", "k", Buffer.alloc(8000));
  let [handled, most, isBusy] = [0, 0, true];
  const turn = () => {
    [most, handled] = [Math.max(most, handled), 0];
    if (isBusy) setImmediate(turn);
  };
  turn();
  await Promise.all(Array.from({ length: 1000 }, async () => {
    await client.get("busy", "k");
    for (const end = performance.now() + 1; performance.now() < end; );
    handled++;
  }));
  isBusy = false;
  turn();
  assert.ok(most < 100, `${most} answers were handled in one turn`);
});
