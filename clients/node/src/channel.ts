/** Carries one client's jobs to the addon, a tick's worth at a time, and their outcomes back. */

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

export class Channel {
  /** It is let go once the client is closed and idle, since it holds this in turn. */
  #binding: Binding | undefined = new Binding((outcomes) => this.#onEnded(outcomes));
  #unsent = new Jobs();
  #waiters = new Map<number, Waiter>();
  #sources = new Set<number>();
  /** One listener serves all the jobs that share a signal, or Node would warn of a leak. */
  #signals = new Map<AbortSignal, { ids: Set<number>; listener: () => void }>();
  #lastId = 0;
  /** The addon does not keep the event loop alive. This does, while any job is under way. */
  #alive = setInterval(() => {}, 2 ** 30).unref();
  #closed?: Promise<void>;
  #onIdle?: () => void;

  /** The outcome must be of the type `T`, or a failure. */
  run<T extends Outcome["type"]>(work: Work, signal?: AbortSignal): Promise<Outcome & { type: T }> {
    return new Promise((resolve, reject) => {
      this.check(signal);
      do this.#lastId = (this.#lastId + 1) >>> 0;
      while (this.#waiters.has(this.#lastId) || this.#sources.has(this.#lastId));
      const [id, isFirst] = [this.#lastId, this.#unsent.isEmpty];
      this.#unsent.add(id, work);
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

  /** Opens a subscription, a feed or a member, and yields its batches until the caller leaves. */
  async *batches<T extends Outcome["type"]>(work: Work, signal?: AbortSignal): AsyncGenerator<Outcome & { type: T; source: number }, never> {
    const { source } = await this.run<"Opened">(work, signal);
    this.#sources.add(source);
    try {
      for (;;) yield { ...(await this.run<T>({ type: "Next", source }, signal)), source };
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
    const listener = () => {
      this.#flush();
      ids.forEach((id) => this.#binding?.abort(id));
    };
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
