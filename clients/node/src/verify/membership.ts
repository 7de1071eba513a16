// Who may certify the log during one epoch.
import { type KeyObject, createPublicKey, verify } from 'node:crypto';
import { isDeepStrictEqual } from 'node:util';
import { MAX_NAME } from './leaves.js';
import { Decoder, concat, demand, isZero, text, u64, u8, utf8 } from './wire.js';

export const SEATS = 3;
export const SIGNATURE = 64;
const KEY = 32;
const MAX_ADDRESS = 255;
const REMEMBERED = 256;

export interface Seat {
  readonly name: string;
  readonly address: string;
  /** The name in the holder's TLS certificate. */
  readonly identity: string;
  readonly generation: bigint;
  readonly key: Buffer;
}

const fits = (value: string, limit: number): boolean => value !== '' && utf8(value).length <= limit;

export class Membership {
  readonly #keys: KeyObject[];
  readonly #wellSigned = new Set<string>();

  constructor(readonly epoch: bigint, readonly seats: Seat[]) {
    for (const { name, address, identity, key } of seats) {
      demand(fits(name, MAX_NAME) && fits(identity, MAX_NAME) && fits(address, MAX_ADDRESS) && key.length === KEY && !isZero(key), 'a seat is incomplete');
    }
    const distinct = new Set(seats.flatMap((seat) => [`name ${seat.name}`, `identity ${seat.identity}`, seat.key.toString('hex')]));
    demand(seats.length === SEATS && distinct.size === 3 * SEATS, 'a membership needs three seats that share no name, identity or key');
    this.#keys = seats.map(({ key }) => createPublicKey({ format: 'jwk', key: { kty: 'OKP', crv: 'Ed25519', x: key.toString('base64url') } }));
  }

  static decode(encoded: Uint8Array): Membership {
    const d = new Decoder(encoded).version();
    const seat = (): Seat => ({ name: d.text(), address: d.text(), identity: d.text(), generation: d.u64(), key: d.raw(KEY) });
    const membership = new Membership(d.u64(), [seat(), seat(), seat()]);
    d.end();
    return membership;
  }

  encode(): Buffer {
    return concat(u8(1), u64(this.epoch), ...this.seats.flatMap((s) => [text(s.name), text(s.address), text(s.identity), u64(s.generation), s.key]));
  }

  checkNext(next: Membership): void {
    demand(next.epoch === this.epoch + 1n, 'a handover skips an epoch');
    this.seats.forEach((was, i) => {
      const is = next.seats[i];
      const renewed = is.name === was.name && is.generation === was.generation + 1n && !is.key.equals(was.key);
      demand(renewed || isDeepStrictEqual(is, was), 'a seat changes without a new key under the next generation');
    });
  }

  /** Passes over a signature that it has lately checked. */
  checkSignature(seat: number, signed: Uint8Array, signature: Uint8Array): void {
    const whole = concat(u8(seat), signature, signed).toString('latin1');
    demand(this.#wellSigned.has(whole) || (seat < SEATS && verify(null, signed, this.#keys[seat], signature)), 'a signature is not that of its seat');
    if (this.#wellSigned.size >= REMEMBERED) this.#wellSigned.clear();
    this.#wellSigned.add(whole);
  }
}
