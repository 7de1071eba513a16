// The bytes of a payment, as spec/ledger-formats.md gives them.
import { i64, sized, text, u64, u8, utf8 } from './verify/wire.js';

const UNDATED = -62_135_596_800_000n;
const MAX_REFERENCE = 128;
const ID = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;
const ENCODING = 2;
export const [TRANSFER, REFERENCED, RETRY, IN_ASSETS] = [2, 14, 23, 24];

/** A transfer under a reference. The ledger books an owner's reference once, however often it is sent. */
export interface Payment {
  from: bigint;
  to: bigint;
  /** A positive number of the asset's smallest unit. */
  amount: bigint;
  /** The sender's own name for the payment, of 1 to 128 bytes. */
  reference: string;
  /** When the sender first made the payment. A resend must have the same. */
  date?: Date;
  /** The name that must own the credited account. */
  payee?: string;
  /** The asset that both accounts must hold, such as EUR. */
  asset?: string;
  memo?: string;
  /** To try a refused reference again: the index of the receipt of its last refusal. */
  after?: bigint;
  /** That of an UnknownOutcomeError. All calls with one id and payment are one entry, with one outcome. */
  id?: string | undefined;
}

/** Refuses a number, which may have been rounded. */
export function whole(what: string, value: bigint, least = 0n, bits = 64n): bigint {
  if (typeof value !== 'bigint') throw new TypeError(`${what} must be a bigint, such as 25n`);
  if (value < least || value >> bits) throw new RangeError(`${what} must be from ${least} to 2^${bits} - 1, and is ${value}`);
  return value;
}

/** Half a surrogate pair would be encoded as U+FFFD, and two references would become one. */
export function unicode(what: string, value: string): Buffer {
  if (typeof value !== 'string' || /\p{Cs}/u.test(value)) throw new TypeError(`${what} must be a well-formed string`);
  return utf8(value);
}

export function check(condition: unknown, message: string): asserts condition {
  if (!condition) throw new RangeError(message);
}

export function referenceText(what: string, value: string): Buffer {
  const bytes = unicode(what, value);
  const fits = bytes.length && bytes.length <= MAX_REFERENCE && !/^ | $/.test(value) && !bytes.some((byte) => byte < 0x20 || byte === 0x7f);
  check(fits, `${what} must have 1 to 128 bytes, no control character, and no space at either end`);
  return sized(bytes);
}

export function nameText(what: string, value: string): Buffer {
  check(/^[a-z0-9][\w.@-]{0,63}$/i.test(value), `${what} must be a name of 1 to 64 letters, digits and . _ @ -`);
  return text(value);
}

export const optionalName = (what: string, value: string): Buffer => (value === '' ? text(value) : nameText(what, value));

export function assetText(asset: string): Buffer {
  check(typeof asset === 'string' && /^[A-Z0-9]{0,12}$/.test(asset), 'the asset must be up to 12 capital letters and digits, such as EUR');
  return text(asset);
}

export function dateOf(date?: Date): Buffer {
  check(date === undefined || (date instanceof Date && date.getTime() > 0), 'the date must be a Date after the start of 1970');
  return i64(date ? BigInt(date.getTime()) : UNDATED);
}

export function amounts(from: bigint, to: bigint, amount: bigint): Uint8Array[] {
  check(whole('from', from) !== whole('to', to), 'a payment needs two different accounts');
  return [u64(from), u64(to), i64(whole('the amount', amount, 1n, 63n))];
}

export function inAssets(operation: Uint8Array[], assets: string[]): Uint8Array[] {
  return assets.some((asset) => asset !== '') ? [u8(IN_ASSETS), ...operation, ...assets.map(assetText)] : operation;
}

/** Gives what stands before the operation. */
export function referenced(reference: string, date: Date | undefined, after: bigint): Uint8Array[] {
  return [...(whole('after', after) ? [u8(RETRY), u64(after)] : [u8(REFERENCED)]), referenceText('the reference', reference), dateOf(date)];
}

/** A command as it is sent. */
export interface Encoded {
  data: Buffer;
  attachment: Buffer;
  id: string | undefined;
}

export function encoded(parts: Uint8Array[], memo: string, id: string | undefined): Encoded {
  check(id === undefined || (typeof id === 'string' && ID.test(id)), 'the id must be a UUID of version 7');
  return { data: Buffer.concat([u8(ENCODING), ...parts]), attachment: unicode('the memo', memo), id };
}

export function encodePayment(payment: Payment): Encoded {
  const { from, to, amount, reference, date, payee = '', asset = '', memo = '', after = 0n, id, ...unknown } = payment;
  // A misspelt payee or date would silently drop a safeguard.
  for (const name in unknown) throw new TypeError(`a payment has no field ${name}`);
  const transfer = [u8(TRANSFER), ...amounts(from, to, amount), optionalName('the payee', payee)];
  return encoded([...referenced(reference, date, after), ...inAssets(transfer, [asset])], memo, id);
}
