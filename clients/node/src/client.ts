import { Batch } from "./batch";
import { type ChangeBatch, type FeedOptions, Progress } from "./changes";
import { Channel } from "./channel";
import { FlotillaError } from "./errors";
import type { Group, GroupBatch, GroupOptions } from "./groups";
import type { Asked, Outcome, Work, Writing } from "./native";
import { type Answer, type KeyRange, type LogRange, type Query, toAnswer, toAsked } from "./queries";
import type { Effect, Followed, Item, KeyPage, LogPage, Watched } from "./results";
import { type Data, count, data, invalid, optional, unsigned } from "./values";

/** As the position to follow from, it asks only for what is appended from now on. */
export const END = 2n ** 62n;

export interface CallOptions {
  /** Aborting a write leaves its outcome unknown. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** A UUIDv7, or the `requestId` of an error. Writes with the same id take effect at most once. */
  requestId?: string;
}

/** One of many. */
export interface Write {
  partition: Data;
  batch: Batch;
  /** As in `WriteOptions`. */
  requestId?: string;
}

export interface ConnectOptions extends CallOptions {
  /** How long each call is retried for, and connecting too. The default is 10,000. */
  timeoutMs?: number;
  /** The file of the cluster's authority. It turns TLS on. */
  tlsCa?: string;
  /** The files of a client certificate and its key, which name the user. */
  tlsCert?: string;
  tlsKey?: string;
  /** Names the user, in place of a certificate. */
  token?: string;
}

/**
 * `address` is `NAME@HOST:PORT[,HOST:PORT...]`, as one string or in parts. Every call carries the name, and nothing
 * changes it. Without `NAME@` the client trusts whichever cluster answers, and fails if the addresses lead to two.
 */
export async function connect(address: string | string[], options: ConnectOptions = {}): Promise<Client> {
  const { timeoutMs = 10_000, tlsCa, tlsCert, tlsKey, token, signal } = options;
  if (!(timeoutMs > 0)) throw invalid("the timeout must be a number of milliseconds above 0");
  const channel = new Channel();
  try {
    await channel.run({ type: "Connect", addrs: [address].flat(), settings: { timeoutMs, tlsCa, tlsCert, tlsKey, token } }, signal);
  } catch (error) {
    await channel.close();
    throw error;
  }
  return new Client(channel);
}

/**
 * Share one among all that a thread does. Calls that are in flight together are concurrent, and may take
 * effect in any order. Each rejects with a `FlotillaError`.
 */
export class Client {
  readonly #channel: Channel;

  /** @internal */
  constructor(channel: Channel) {
    this.#channel = channel;
  }

  /** Calls in progress, and later ones, fail as CLOSED. An idle client keeps no process alive, closed or not. */
  close(): Promise<void> {
    return this.#channel.close();
  }

  /** Applies a batch, all or nothing, and gives the effect of each of its writes. */
  async write(partition: Data, batch: Batch, { requestId, signal }: WriteOptions = {}): Promise<Effect[]> {
    return (await this.#channel.run<"Written">({ type: "Write", write: writing({ partition, batch, requestId }) }, signal)).effects;
  }

  /** Concurrent batches for any partitions, with their outcomes in order. Each is applied by itself, and gives its own error in its place. */
  async writeMany(writes: readonly Write[], { signal }: CallOptions = {}): Promise<(Effect[] | FlotillaError)[]> {
    const { outcomes } = await this.#channel.run<"Many">({ type: "WriteMany", writes: writes.map(writing) }, signal);
    return outcomes.map((it) => (it.type === "Failed" ? new FlotillaError(it.failure) : (it as Outcome & { type: "Written" }).effects));
  }

  /** Gives the key's new version. With `ifVersion` it fails as GUARD_FAILED unless the key is at that version, or `ABSENT`. */
  async put(partition: Data, key: Data, value: Data, options: WriteOptions & { ifVersion?: bigint; ttlMs?: number } = {}): Promise<bigint> {
    return (await this.write(partition, guarded(key, options).put(key, value, options), options))[0].version;
  }

  /** It succeeds even if the key is absent, unless `ifVersion` says otherwise. */
  async delete(partition: Data, key: Data, options: WriteOptions & { ifVersion?: bigint } = {}): Promise<void> {
    await this.write(partition, guarded(key, options).delete(key), options);
  }

  /** Gives the counter's new value. */
  async increment(partition: Data, key: Data, delta: bigint | number = 1n, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().increment(key, delta), options))[0].counter!;
  }

  /** Gives the record's position. */
  async append(partition: Data, log: Data, record: Data, options?: WriteOptions & { time?: Date | number }): Promise<bigint> {
    return (await this.write(partition, new Batch().append(log, record, options), options))[0].version;
  }

  /** Drops the records at positions below `before`, and gives the log's trim mark. */
  async trim(partition: Data, log: Data, before: bigint, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().trim(log, before), options))[0].version;
  }

  /** See `Batch.setMaxAge`. */
  async setMaxAge(partition: Data, log: Data, maxAgeMs: number, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().setMaxAge(log, maxAgeMs), options);
  }

  /** Gives the position of the marker. It fails as NO_SUCH_RECORD unless the log has data at just that position. */
  async erase(partition: Data, log: Data, position: bigint, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().erase(log, position), options))[0].version;
  }

  /** The record keeps its position and time. It gives and fails as `erase` does. */
  async replace(partition: Data, log: Data, position: bigint, record: Data, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().replace(log, position, record), options))[0].version;
  }

  async dropLog(partition: Data, log: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropLog(log), options);
  }

  /** Deletes every key that starts with `prefix`. */
  async dropKeys(partition: Data, prefix: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropKeys(prefix), options);
  }

  /** Drops every key and every log. */
  async dropPartition(partition: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropPartition(), options);
  }

  async #read<Q extends Query>(query: Q, signal?: AbortSignal): Promise<Answer<Q>> {
    return toAnswer(await this.#channel.run({ type: "Read", query: toAsked(query) }, signal)) as Answer<Q>;
  }

  /** Gives undefined if the key is absent. */
  get(partition: Data, key: Data, { signal }: CallOptions = {}): Promise<Item | undefined> {
    return this.#read({ partition, key }, signal);
  }

  /** One page of a log. */
  read(partition: Data, log: Data, range: LogRange & CallOptions = {}): Promise<LogPage> {
    const { from, before, since, limit, edits, signal } = range;
    return this.#read({ partition, log, from, before, since, limit, edits }, signal);
  }

  /** One page of keys, from one moment. */
  scanPage(partition: Data, keys: KeyRange & CallOptions = {}): Promise<KeyPage> {
    return this.#read({ partition, keys }, keys.signal);
  }

  /** The keys of the range, up to its `limit`. Each page of them comes from one moment. */
  async *scan(partition: Data, range: KeyRange & CallOptions = {}): AsyncGenerator<Item, void> {
    const rest = { ...range };
    while (rest.limit !== 0) {
      const { items, next } = await this.scanPage(partition, rest);
      yield* items;
      if (!next) return;
      rest[rest.reverse ? "end" : "start"] = next;
      rest.limit = optional(rest.limit, (it) => it - items.length);
    }
  }

  /** Reads of any partitions, with their answers in order. Each is linearizable by itself, and gives its own error in its place. */
  async readMany<const Q extends readonly Query[]>(queries: Q, { signal }: CallOptions = {}): Promise<{ -readonly [At in keyof Q]: Answer<Q[At]> | FlotillaError }> {
    const { outcomes } = await this.#channel.run<"Many">({ type: "ReadMany", queries: queries.map(toAsked) }, signal);
    return outcomes.map((it) => (it.type === "Failed" ? new FlotillaError(it.failure) : toAnswer(it))) as never;
  }

  /** The names of the partition's logs that have a record, in no promised order. */
  async *logs(partition: Data, { signal }: CallOptions = {}): AsyncGenerator<Buffer, void> {
    yield* this.#names({ type: "ListLogs", partition: data("partition", partition) }, signal);
  }

  /** The names of the partitions that start with `prefix` and hold anything, in no promised order. It visits every shard. */
  async *partitions(prefix: Data = "", { signal }: CallOptions = {}): AsyncGenerator<Buffer, void> {
    yield* this.#names({ type: "ListPartitions", prefix: data("prefix", prefix) }, signal);
  }

  async *#names(query: Asked & { cursor?: Data }, signal?: AbortSignal): AsyncGenerator<Buffer, void> {
    for (;;) {
      const { names, next } = await this.#channel.run<"Names">({ type: "Read", query }, signal);
      yield* names;
      if (!next) return;
      query = { ...query, cursor: next };
    }
  }

  /**
   * A log's records from the position `from` on, with no gap or repeat, for ever. With `edits` it also gives erased
   * records and markers. It begins when it is first asked for a record, and carries on by itself after a failover.
   * It throws if it is refused for good, or if no node has served it for the client's timeout.
   */
  async *follow(partition: Data, log: Data, { from = 0n, edits = false, signal }: CallOptions & { from?: bigint; edits?: boolean } = {}): AsyncGenerator<Followed, void> {
    const work: Work = { type: "Follow", partition: data("partition", partition), log: data("log", log), from: unsigned("position", from), edits };
    for await (const { events } of this.#channel.batches<"Events">(work, signal)) {
      for (const event of events) {
        this.#channel.check(signal);
        if (event.kind !== "caughtUp") yield event as Followed;
      }
    }
  }

  /** A key's state and then its changes, or with `prefix` those of every key that starts with `key`. It throws as `follow` does. */
  async *watch(partition: Data, key: Data, { prefix = false, signal }: CallOptions & { prefix?: boolean } = {}): AsyncGenerator<Watched, void> {
    const work: Work = { type: "Watch", partition: data("partition", partition), key: data("key", key), isPrefix: prefix };
    for await (const { events } of this.#channel.batches<"Events">(work, signal)) {
      for (const event of events) {
        this.#channel.check(signal);
        yield event as Watched;
      }
    }
  }

  /** All that the cluster holds, and then each change. A batch, if only an empty one, comes about every second. It throws as `follow` does. */
  async *changes({ cursor, prefix = "", slice = 0, slices = 1, awaitsExpiry = false, signal }: FeedOptions = {}): AsyncGenerator<ChangeBatch, void> {
    const share = { slice: count("slice", slice), slices: count("number of slices", slices) };
    const work: Work = { type: "Feed", cursor: optional(cursor, (it) => data("cursor", it)), prefix: data("prefix", prefix), ...share, awaitsExpiry };
    const progress = new Progress();
    for await (const batch of this.#channel.batches<"Changes">(work, signal)) yield progress.pass(batch);
  }

  /** A member's share of the group's changes. A batch, if only an empty one, comes about every second. Ending the loop leaves the group. It throws as `follow` does. */
  async *group(group: string, { prefix = "", log, fromNow = false, batchBytes = 0, member = "", signal }: GroupOptions = {}): AsyncGenerator<GroupBatch, void> {
    const scope = { prefix: data("prefix", prefix), log: optional(log, (it) => data("log", it)) };
    const work: Work = { type: "Join", group, ...scope, fromNow, batchBytes: count("size of a batch", batchBytes), member };
    for await (const { source, batch, changes } of this.#channel.batches<"Work">(work, signal)) {
      const tell = async (type: "Acknowledge" | "Renew") => (await this.#channel.run<"Flag">({ type, source, batch }, signal)).value;
      yield { changes, acknowledge: () => tell("Acknowledge"), renew: () => tell("Renew") };
    }
  }

  /** In order of name. */
  async groups({ signal }: CallOptions = {}): Promise<Group[]> {
    return (await this.#channel.run<"Groups">({ type: "Groups" }, signal)).groups;
  }

  /** Has the group start again, from the beginning or from now. Its members join again by themselves. */
  async resetGroup(group: string, { fromNow = false, signal }: CallOptions & { fromNow?: boolean } = {}): Promise<void> {
    await this.#channel.run({ type: "ResetGroup", group, fromNow }, signal);
  }

  /** Gives whether it existed. It fails as INVALID while the group has members. */
  async deleteGroup(group: string, { signal }: CallOptions = {}): Promise<boolean> {
    return (await this.#channel.run<"Flag">({ type: "DeleteGroup", group }, signal)).value;
  }
}

function writing({ partition, batch, requestId }: Write): Writing {
  if (!(batch instanceof Batch)) throw invalid("a write takes a Batch");
  return { partition: data("partition", partition), guards: [...batch.guards], mutations: [...batch.mutations], requestId };
}

function guarded(key: Data, { ifVersion }: { ifVersion?: bigint }): Batch {
  return ifVersion === undefined ? new Batch() : new Batch().ifVersion(key, ifVersion);
}
