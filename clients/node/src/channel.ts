/** Carries one client's jobs to the addon, a tick's worth at a time, and their outcomes back. */

import { setImmediate } from "node:timers";

import { Outcomes } from "./decode";
import { Jobs } from "./encode";
import { FlotillaError } from "./errors";
import { Binding, type Outcome, type Work } from "./native";
import { invalid } from "./values";

interface Waiter {
  resolve(outcome: Outcome): void;
  reject(error: FlotillaError): void;
  signal?: AbortSignal;
}

type Unpack<T, Item> = (batch: Outcome & { type: T }, source: number) => Iterable<Item>;

/** The caller of one source. */
interface Reader {
  hasLeft: boolean;
  /** The id of its job that is under way. */
  waitsFor?: number;
}

/** The event loop gets a turn once outcomes have followed each other for this long. */
const LONGEST_TURN_MS = 5;

export class Channel {
  /** It is let go once the client is closed and idle, since it holds this in turn. */
  #binding: Binding | undefined = new Binding((outcomes) => (this.#onEnded(outcomes), this.#hasTimeLeft()));
  #unsent = new Jobs();
  #waiters = new Map<number, Waiter>();
  #sources = new Set<number>();
  /** One listener serves all the jobs that share a signal, or Node would warn of a leak. */
  #signals = new Map<AbortSignal, { ids: Set<number>; listener: () => void }>();
  #lastId = 0;
  /** The addon does not keep the event loop alive. This does, while any job is under way. */
  #alive = setInterval(() => {}, 2 ** 30).unref();
  /** When the first outcomes of this turn of the event loop came. */
  #turnBegan?: number;
  #isPaused = false;
  #closed?: Promise<void>;
  #onIdle?: () => void;

  /** The outcome must be of the type `T`, or a failure. */
  run<T extends Outcome["type"]>(work: Work, signal?: AbortSignal): Promise<Outcome & { type: T }> {
    return new Promise((resolve, reject) => {
      this.check(signal);
      do this.#lastId = (this.#lastId + 1) >>> 0;
      while (this.#waiters.has(this.#lastId) || this.#sources.has(this.#lastId));
      const [id, isFirst] = [this.#lastId, this.#unsent.isEmpty];
      try {
        this.#unsent.add(id, work);
      } finally {
        if (this.#unsent.isFull) this.#binding?.submit(this.#unsent.take());
      }
      if (signal) this.#listen(signal).add(id);
      if (this.#waiters.size === 0) this.#alive.ref();
      this.#waiters.set(id, { resolve: resolve as Waiter["resolve"], reject, signal });
      if (isFirst) process.nextTick(() => this.#flush());
    });
  }

  /** Throws if nothing more is wanted. */
  check(signal?: AbortSignal): void {
    if (this.#closed) throw new FlotillaError({ reason: "CLOSED", message: "the client is closed" });
    if (signal && !(signal instanceof AbortSignal)) throw invalid("the signal must be an AbortSignal");
    if (signal?.aborted) throw new FlotillaError({ reason: "ABORTED", message: "the call was aborted", cause: signal.reason });
  }

  /**
   * Opens a subscription, a feed or a member, and yields the `items` of each of its batches until the caller leaves.
   * A generator would queue `return` and `throw` behind a `next` that waits, so here they first end that wait.
   */
  source<T extends Outcome["type"], Item>(work: Work, signal: AbortSignal | undefined, items: Unpack<T, Item>): AsyncGenerator<Item, void> {
    const reader: Reader = { hasLeft: false };
    const iterator = this.#read(work, signal, items, reader);
    const [finish, fail] = [iterator.return.bind(iterator), iterator.throw.bind(iterator)];
    const leave = () => {
      reader.hasLeft = true;
      if (reader.waitsFor !== undefined) this.#abort([reader.waitsFor]);
    };
    iterator.return = (value) => (leave(), finish(value));
    iterator.throw = (error) => (leave(), fail(error));
    return iterator;
  }

  async *#read<T extends Outcome["type"], Item>(work: Work, signal: AbortSignal | undefined, items: Unpack<T, Item>, reader: Reader): AsyncGenerator<Item, void> {
    const { source } = await this.run<"Opened">(work, signal);
    this.#sources.add(source);
    try {
      while (!reader.hasLeft) {
        const next = this.run<T>({ type: "Next", source }, signal);
        reader.waitsFor = this.#lastId;
        const batch = await next.finally(() => (reader.waitsFor = undefined));
        for (const item of items(batch, source)) {
          this.check(signal);
          yield item;
        }
      }
    } catch (error) {
      if (!(reader.hasLeft && error instanceof FlotillaError && error.reason === "ABORTED")) throw error;
    } finally {
      // If that fails, releasing it hands its slices on too.
      if (work.type === "Join") await this.run({ type: "Leave", source }, signal).catch(() => {});
      this.#sources.delete(source);
      this.#binding?.release(source);
    }
  }

  /** Resolves once every job has ended. */
  close(): Promise<void> {
    return (this.#closed ??= new Promise((resolve) => {
      this.#binding?.close();
      this.#onIdle = () => {
        clearInterval(this.#alive);
        this.#binding = undefined;
        resolve();
      };
      this.#onEnded(Buffer.alloc(0));
    }));
  }

  #listen(signal: AbortSignal): Set<number> {
    const known = this.#signals.get(signal);
    if (known) return known.ids;
    const ids = new Set<number>();
    const listener = () => this.#abort(ids);
    signal.addEventListener("abort", listener);
    this.#signals.set(signal, { ids, listener });
    return ids;
  }

  #unlisten(signal: AbortSignal, id: number): void {
    const { ids, listener } = this.#signals.get(signal)!;
    if (ids.delete(id) && ids.size === 0) {
      signal.removeEventListener("abort", listener);
      this.#signals.delete(signal);
    }
  }

  #abort(ids: Iterable<number>): void {
    this.#flush();
    for (const id of ids) this.#binding?.abort(id);
  }

  /**
   * Node runs up to 1,000 calls from an addon, and all that they resolve, before it looks at a timer or a socket.
   * Gives whether the addon may send more at once. Otherwise it is told when.
   */
  #hasTimeLeft(): boolean {
    if (this.#turnBegan === undefined) {
      this.#turnBegan = performance.now();
      setImmediate(() => {
        if (this.#isPaused) this.#binding?.resume();
        [this.#turnBegan, this.#isPaused] = [undefined, false];
      });
    }
    this.#isPaused = performance.now() > this.#turnBegan + LONGEST_TURN_MS;
    return !this.#isPaused;
  }

  #flush(): void {
    if (!this.#unsent.isEmpty) this.#binding?.submit(this.#unsent.take());
  }

  #onEnded(outcomes: Buffer): void {
    new Outcomes(outcomes).forEach((id, outcome) => {
      const waiter = this.#waiters.get(id)!;
      this.#waiters.delete(id);
      if (waiter.signal) this.#unlisten(waiter.signal, id);
      if (outcome.type !== "Failed") waiter.resolve(outcome);
      else if (outcome.failure.reason !== "ABORTED") waiter.reject(new FlotillaError(outcome.failure));
      else waiter.reject(new FlotillaError({ ...outcome.failure, cause: waiter.signal?.reason }));
    });
    if (this.#waiters.size === 0) {
      this.#alive.unref();
      this.#onIdle?.();
    }
  }
}
