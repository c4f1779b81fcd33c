/** Checks what a caller passes, so that nothing is rounded, wrapped or changed on its way. */

import { types } from "node:util";

import { FlotillaError } from "./errors";

/** A name or a value. A string is sent as UTF-8. */
export type Data = string | Uint8Array;
export type Sent = string | Buffer;

export const invalid = (message: string) => new FlotillaError({ reason: "INVALID", message: `not applied: ${message}` });

/** Of a whole batch. The nodes' limits on a name and on a value are lower. */
const LONGEST_DATA = 4 << 20;

/** Bytes are copied, since a batch may be sent much later. */
export function data(what: string, value: Data, longest = LONGEST_DATA): Sent {
  if (value?.length > longest) throw invalid(`the ${what} is too long to be sent, with a length of ${value.length}`);
  if (typeof value === "string" && value.isWellFormed()) return value;
  if (typeof value === "string") throw invalid(`the ${what} has half of a surrogate pair, and would become another`);
  if (value instanceof Uint8Array) return Buffer.from(value);
  throw invalid(`the ${what} must be a string or a Uint8Array`);
}

export const optional = <T, U>(value: T | undefined, check: (value: T) => U) => (value === undefined ? undefined : check(value));

function integer(what: string, value: bigint | number, fit: (bits: number, value: bigint) => bigint, range: string): bigint {
  const whole = typeof value === "bigint" ? value : Number.isSafeInteger(value) ? BigInt(value) : undefined;
  if (whole === undefined || fit(64, whole) !== whole) throw invalid(`the ${what} must be a bigint ${range}`);
  return whole;
}

export const unsigned = (what: string, value: bigint) => integer(what, value, (bits, it) => BigInt.asUintN(bits, it), "from 0 to 2^64 - 1");
export const signed = (what: string, value: bigint | number) => integer(what, value, (bits, it) => BigInt.asIntN(bits, it), "of 64 bits");

export function count(what: string, value: number): number {
  if (value >>> 0 !== value) throw invalid(`the ${what} must be a whole number from 0 to 2^32 - 1`);
  return value;
}

function milliseconds(what: string, value: number): number {
  if (typeof value !== "number" || !(value >= 0)) throw invalid(`the ${what} must be a number of milliseconds, and not negative`);
  return value;
}

/** Rounds up, so that nothing expires early. */
export const duration = (what: string, value: number) => Math.ceil(milliseconds(what, value));

/** Rounds down, as the nodes do when they date a record. */
export const moment = (value: number | Date) => Math.floor(milliseconds("time", types.isDate(value) ? value.getTime() : value));

/** Any option such as `ifVersion` must be `taken`, or the write would go ahead without the guard that its caller meant. */
export function refuseGuards(options: object | undefined, taken?: string): void {
  for (const name in options) {
    if (name !== taken && /^if[_A-Z]/.test(name)) throw invalid(`this call takes no \`${name}\`; give a Batch its guards by their methods`);
  }
}
