/** Checks what a caller passes, so that nothing is rounded, wrapped or changed on its way. */

import { FlotillaError } from "./errors";

/** A name or a value. A string is sent as UTF-8. */
export type Data = string | Uint8Array;
export type Sent = string | Buffer;

export const invalid = (message: string) => new FlotillaError({ reason: "INVALID", message: `not applied: ${message}` });

/** Bytes are copied, since a batch may be sent much later. */
export function data(what: string, value: Data): Sent {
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

/** Rounds up. */
export function milliseconds(what: string, value: number | Date): number {
  const number = value instanceof Date ? value.getTime() : value;
  if (typeof number !== "number" || !(number >= 0)) throw invalid(`the ${what} must be a number of milliseconds, and not negative`);
  return Math.ceil(number);
}
