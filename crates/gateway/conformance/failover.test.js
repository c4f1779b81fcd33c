// The protocol's TypeScript client, while a node and a gateway die.

import { setTimeout as sleep } from "node:timers/promises";

import { DurableStream, IdempotentProducer, stream } from "@durable-streams/client";
import { afterEach, beforeEach, expect, test } from "vitest";

import { Cluster } from "./cluster.js";

const MESSAGES = 600;
const NUMBERS = [...Array(MESSAGES).keys()];
const WRITERS = ["ada", "bob", "cy"];

/** @type {Cluster} */
let cluster;
beforeEach(() => (cluster = new Cluster()).start());
afterEach(() => cluster.stop());

/**
 * Has each writer send its numbers while two readers follow, and checks that all got each once and in order.
 * @param {string} gateway
 * @param {Record<number, () => void>} faults what happens once the first writer has sent so many
 * @param {typeof fetch} send how the writers send
 */
async function talk(gateway, faults, send) {
  const url = `${gateway}/v1/stream/room/messages`;
  const room = await DurableStream.create({ url, contentType: "application/json" });
  /** @param {"sse" | "long-poll"} live */
  const read = async (live) => {
    /** @type {{writer: string, number: number}[]} */
    const messages = [];
    /** @type {import("@durable-streams/client").StreamResponse<typeof messages[0]>} */
    const reply = await stream({ url, offset: "-1", live });
    for await (const message of reply.jsonStream()) messages.push(message);
    return messages;
  };
  /** @param {string} writer */
  const write = async (writer) => {
    /** @type {Error[]} */
    const errors = [];
    const producer = new IdempotentProducer(room, writer, { fetch: send, onError: (error) => errors.push(error) });
    for (const number of NUMBERS) {
      producer.append(JSON.stringify({ writer, number }));
      if (writer === WRITERS[0]) faults[number]?.();
      await sleep(3);
    }
    await producer.flush();
    expect(errors).toEqual([]);
  };
  const written = Promise.all(WRITERS.map(write)).then(() => room.close());
  const [events, polls] = await Promise.all([read("sse"), read("long-poll"), written]);

  const stored = await read("long-poll");
  for (const writer of WRITERS) {
    expect(stored.filter((it) => it.writer === writer).map((it) => it.number)).toEqual(NUMBERS);
  }
  expect(events).toEqual(stored);
  expect(polls).toEqual(stored);
}

test("producers and live readers miss and repeat nothing when the room's leader is killed", async () => {
  const gateway = await cluster.gateway();
  await talk(gateway.url, { 200: () => cluster.killLeaderOf("room") }, fetch);
}, 120_000);

test("batches sent to two gateways at once are stored once, though one gateway and the leader are killed", async () => {
  const [survivor, doomed] = [await cluster.gateway(), await cluster.gateway()];
  /** @type {typeof fetch} */
  const sendToBoth = (url, request) =>
    Promise.any([fetch(url, request), fetch(`${url}`.replace(survivor.url, doomed.url), request)]);
  const faults = { 200: () => cluster.killLeaderOf("room"), 500: () => doomed.child.kill("SIGKILL") };
  await talk(survivor.url, faults, sendToBoth);
}, 120_000);
