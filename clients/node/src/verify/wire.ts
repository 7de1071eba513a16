// The big-endian fields that Tally hashes and signs. This folder follows spec/formats.md and spec/state-proofs.md, and uses no network or clock.
import { isUtf8 } from 'node:buffer';
import { hash } from 'node:crypto';

export const HASH = 32;
export const SALT = 16;
export const EMPTY: Uint8Array = new Uint8Array();

/** What a node sent is malformed, or its proof does not hold. */
export class ProofError extends Error {}

/** A retired membership signed it. An honest node sends such a proof while it is behind. */
export class RetiredError extends ProofError {}

export function demand(condition: unknown, message: string): asserts condition {
  if (!condition) throw new ProofError(message);
}

function field(size: number, write: (buffer: Buffer) => void): Buffer {
  const buffer = Buffer.allocUnsafe(size);
  write(buffer);
  return buffer;
}

export const view = (bytes: Uint8Array): Buffer => Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
export const concat = (...parts: Uint8Array[]): Buffer => Buffer.concat(parts);
export const equal = (a: Uint8Array, b: Uint8Array): boolean => Buffer.compare(a, b) === 0;
export const isZero = (bytes: Uint8Array): boolean => bytes.every((byte) => byte === 0);
export const hex = (bytes: Uint8Array): string => view(bytes).toString('hex');
export const base64 = (bytes: Uint8Array): string => view(bytes).toString('base64');
export const utf8 = (value: string): Buffer => Buffer.from(value);
export const u8 = (...values: number[]): Uint8Array => Uint8Array.from(values);
export const u32 = (value: number): Buffer => field(4, (buffer) => buffer.writeUInt32BE(value));
export const u64 = (value: bigint): Buffer => field(8, (buffer) => buffer.writeBigUInt64BE(value));
export const i64 = (value: bigint): Buffer => field(8, (buffer) => buffer.writeBigInt64BE(value));
export const sized = (value: Uint8Array): Buffer => concat(u32(value.length), value);
export const text = (value: string): Buffer => sized(utf8(value));
export const sha256 = (...parts: Uint8Array[]): Buffer => hash('sha256', Buffer.concat(parts), 'buffer');

/** A field of another size would let bytes move between it and its neighbour. */
export function fixed(value: Uint8Array, size = HASH): Uint8Array {
  demand(value.length === size, 'a hash or a salt has the wrong length');
  return value;
}

/** Takes only the one spelling that base64 gives. */
export function fromBase64(value: string): Buffer {
  const decoded = Buffer.from(value, 'base64');
  demand(base64(decoded) === value, 'a value is not in standard base64');
  return decoded;
}

/** Reads fields from bytes that anybody may have made. */
export class Decoder {
  readonly #data: Buffer;

  constructor(data: Uint8Array, public position = 0) {
    this.#data = view(data);
  }

  #advance(size: number): number {
    this.position += size;
    demand(this.position <= this.#data.length, 'a value is cut short');
    return this.position - size;
  }

  raw(size: number): Buffer {
    return this.#data.subarray(this.#advance(size), this.position);
  }

  skip(size: number): this {
    this.#advance(size);
    return this;
  }

  u8(): number {
    return this.#data[this.#advance(1)];
  }

  u32(): number {
    return this.#data.readUInt32BE(this.#advance(4));
  }

  u64(): bigint {
    return this.#data.readBigUInt64BE(this.#advance(8));
  }

  i64(): bigint {
    return this.#data.readBigInt64BE(this.#advance(8));
  }

  varint(): bigint {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.u8();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw new ProofError('a varint is too long');
  }

  zigzag(): bigint {
    const value = this.varint();
    return (value >> 1n) ^ -(value & 1n);
  }

  sized(): Buffer {
    return this.raw(this.u32());
  }

  text(): string {
    const bytes = this.sized();
    demand(isUtf8(bytes), 'a text is not UTF-8');
    return bytes.toString();
  }

  version(): this {
    demand(this.u8() === 1, 'a value has a version that this client does not know');
    return this;
  }

  hasMore(): boolean {
    return this.position < this.#data.length;
  }

  end(): void {
    demand(!this.hasMore(), 'bytes follow the end of a value');
  }
}
