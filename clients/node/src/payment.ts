// The bytes of a payment, as docs/ledger-formats.md gives them.
import { concat, i64, sized, text, u64, u8, utf8 } from './verify/wire.js';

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

export function encodePayment(payment: Payment): [command: Buffer, memo: Buffer] {
  const { from, to, amount, reference, date, payee = '', asset = '', memo = '', after = 0n, id, ...unknown } = payment;
  // A misspelt payee or date would silently drop a safeguard.
  for (const name in unknown) throw new TypeError(`a payment has no field ${name}`);
  if (whole('from', from) === whole('to', to)) throw new RangeError('a payment needs two different accounts');
  const name = unicode('the reference', reference);
  if (!name.length || name.length > MAX_REFERENCE || /^ | $/.test(reference) || name.some((byte) => byte < 0x20 || byte === 0x7f)) {
    throw new RangeError('the reference must have 1 to 128 bytes, no control character, and no space at either end');
  }
  if (!/^([a-z0-9][\w.@-]{0,63})?$/i.test(payee)) throw new RangeError('the payee must be a name of 1 to 64 letters, digits and . _ @ -');
  if (date !== undefined && !(date instanceof Date && date.getTime() > 0)) throw new RangeError('the date must be a Date after the start of 1970');
  if (id !== undefined && !(typeof id === 'string' && ID.test(id))) throw new RangeError('the id must be a UUID of version 7');
  if (typeof asset !== 'string' || !/^[A-Z0-9]{0,12}$/.test(asset)) throw new RangeError('the asset must be up to 12 capital letters and digits, such as EUR');
  const head = whole('after', after) ? [u8(ENCODING, RETRY), u64(after)] : [u8(ENCODING, REFERENCED)];
  const transfer = [u8(TRANSFER), u64(from), u64(to), i64(whole('the amount', amount, 1n, 63n)), text(payee)];
  const checked = asset ? [u8(IN_ASSETS), ...transfer, text(asset)] : transfer;
  return [concat(...head, sized(name), i64(date ? BigInt(date.getTime()) : UNDATED), ...checked), unicode('the memo', memo)];
}
