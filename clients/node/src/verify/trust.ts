// What is known of one cluster: its genesis, and each change of membership since.
import { type Entry, Kind } from '../tally/v1/common_pb.js';
import type { BarrierResponse } from '../tally/v1/log_pb.js';
import { CERTIFICATE_SIZE, type Certificate, type Tail, checkSignatures, decodeCertificate, parseNote, textOf } from './certificate.js';
import type { Era, Genesis } from './genesis.js';
import { entryLeaf, leaf } from './leaves.js';
import { Membership } from './membership.js';
import { type Tree, checkInclusion, checkPrefix, climb, join } from './merkle.js';
import { Decoder, HASH, ProofError, RetiredError, SALT, demand, equal, sha256, u8 } from './wire.js';

interface Handover {
  certificate: Certificate;
  membership: Membership;
  path: Uint8Array;
}

/** Once it has met two histories that were both signed, every check fails. */
export class Trust {
  readonly handovers: Handover[] = [];
  /** The longest log that has been seen certified. */
  longest: Tail | undefined;
  conflict = '';
  readonly #eras: Era[];
  #boundary: Tail | undefined;

  constructor(readonly genesis: Genesis) {
    this.#eras = [...genesis.eras];
    this.#boundary = genesis.base;
  }

  get membership(): Membership {
    return this.#eras[this.#eras.length - 1].membership;
  }

  era(epoch: bigint): Era {
    demand(!this.conflict, this.conflict);
    demand(epoch < this.#eras.length, 'no handover leads to the epoch that signed');
    return this.#eras[Number(epoch)];
  }

  /** Whether a seat of the era that certified an index has a name. A successor may name its seats anew. */
  seated(name: string, index: bigint): boolean {
    return this.#eras.findLast((era) => era.start <= index)?.membership.seats.some((seat) => seat.name === name) ?? false;
  }

  /** Whether a voter has had an address, and none has it now. */
  hasLeft(address: string): boolean {
    const had = this.#eras.map((era) => era.membership.seats.some((seat) => seat.address === address));
    return had.includes(true) && !had.at(-1);
  }

  demandNewest(epoch: bigint): void {
    if (epoch !== this.membership.epoch) throw new RetiredError(`the membership of epoch ${epoch} has retired`);
  }

  /** Follows one change of membership. It passes over one that it knows. */
  advance(encoded: Uint8Array): void {
    const d = new Decoder(encoded);
    const [certificate, membership, path] = [decodeCertificate(d.raw(CERTIFICATE_SIZE)), Membership.decode(d.sized()), d.raw(HASH * d.u32())];
    d.end();
    this.follow({ certificate, membership, path });
  }

  /** Is advance for a handover that has been decoded. */
  follow({ certificate, membership, path }: Handover): void {
    const { tail } = certificate;
    if (membership.epoch < this.#eras.length) {
      const known = this.era(membership.epoch);
      return demand(known.start === tail.size && known.membership.encode().equals(membership.encode()), 'a handover differs from the known one');
    }
    this.membership.checkNext(membership);
    this.check(certificate);
    demand(tail.size > this.era(membership.epoch - 1n).start, "a handover's entry lies before its epoch");
    checkInclusion(tail, leaf(Buffer.alloc(16), Kind.MEMBERSHIP, '', membership.encode()), tail.size - 1n, path);
    if (this.longest && this.longest.size > tail.size) this.#convict(tail, this.longest);
    this.#eras.push({ cluster: tail.cluster, start: tail.size, membership });
    this.handovers.push({ certificate, membership, path });
    this.#boundary = tail;
  }

  /** Accepts a certificate of the newest membership, or the one that handed over to it. */
  check(certificate: Certificate): Tail {
    const { tail } = certificate;
    const era = this.era(tail.epoch);
    demand(tail.cluster === era.cluster, 'a certificate is of another cluster');
    checkSignatures(certificate, era.membership);
    if (tail.size !== this.#boundary?.size || textOf(tail) !== textOf(this.#boundary)) {
      this.demandNewest(tail.epoch);
      demand(tail.size >= era.start, "a certificate's size lies before its epoch");
    }
    this.#see(tail);
    return tail;
  }

  #see(tail: Tail): void {
    const longest = this.longest ?? tail;
    const growth = tail.size - longest.size;
    const shrinks = tail.epoch === longest.epoch && growth * (tail.time - longest.time) < 0n;
    if (shrinks || (growth === 0n && !equal(tail.root, longest.root))) this.#convict(tail, longest);
    if (growth >= 0n) this.longest = tail;
  }

  #convict(one: Tree, other: Tree): never {
    this.conflict = `the voters' keys have signed two histories, of ${one.size} and ${other.size} entries; tell the operator`;
    throw new ProofError(this.conflict);
  }

  /** Compares a log that was seen certified with the root that a later certificate is proved to have at that size. */
  checkExtension(seen: Tree, root: Uint8Array, path: Uint8Array, later: Certificate): void {
    checkPrefix(this.check(later), { size: seen.size, root }, path);
    if (!equal(root, seen.root)) this.#convict(seen, later.tail);
  }

  checkEntry(entry: Entry | undefined, certificate: Certificate): asserts entry {
    demand(entry, 'the answer has no entry');
    checkInclusion(this.check(certificate), entryLeaf(entry), entry.index, join(entry.proof));
  }

  /** Returns a size that the log reached only after the challenge was chosen. */
  checkBarrier(challenge: Uint8Array, { entry, certificate, place, leaves, path }: BarrierResponse): bigint {
    this.checkEntry(entry, parseNote(certificate));
    const nonce = climb(sha256(u8(0), challenge), place, leaves, join(path)).subarray(0, SALT);
    for (const nonces = new Decoder(entry.command); entry.kind === Kind.BARRIER && nonces.hasMore(); ) {
      if (equal(nonces.raw(SALT), nonce)) return entry.index + 1n;
    }
    throw new ProofError('the barrier does not depend on the challenge');
  }
}
