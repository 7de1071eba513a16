// A cluster's genesis.json, the only thing that a client trusts.
import type { Entry } from '../tally/v1/common_pb.js';
import { type Tail, encodeTail, parseNote } from './certificate.js';
import { entryLeaf, isThin } from './leaves.js';
import { Membership } from './membership.js';
import { EMPTY, concat, demand, fixed, fromBase64, hex, i64, sha256, sized, text, u32, u64, u8, utf8 } from './wire.js';

/** A membership, the cluster that it signs for, and the first index that it certifies. */
export interface Era {
  readonly cluster: string;
  readonly start: bigint;
  readonly membership: Membership;
}

/** Whether an era is a founding's, and holds only entries that the cluster before it is proved to have certified. */
const recertifies = ({ cluster, membership }: Era): boolean => cluster.startsWith(hex(concat(utf8('carried\n'), membership.seats[0].key.subarray(0, 4))));

export interface MembershipFields {
  epoch: number;
  seats: { name: string; address: string; identity: string; generation: number; key: string }[];
}

/** Its numbers count things, and so are far below 2^53. One that was rounded would give a cluster id that no node has. */
interface GenesisFields {
  version: number;
  nonce: string;
  machine: string;
  issuer: string;
  horizon_ms: number;
  membership: MembershipFields;
  base?: {
    eras: { cluster: string; start: number; membership: MembershipFields }[];
    certificate: string;
    lost_attachments?: { first: number; last: number }[];
  };
}

export function membershipOf({ epoch, seats }: MembershipFields): Membership {
  return new Membership(BigInt(epoch), seats.map((seat) => ({ ...seat, generation: BigInt(seat.generation), key: fromBase64(seat.key) })));
}

export class Genesis {
  readonly cluster: string;
  readonly machine: string;
  readonly eras: Era[];
  /** What a successor continues from. */
  readonly base: Tail | undefined;
  readonly #lostAttachments: bigint[][];

  constructor(file: string) {
    const { version, nonce, machine, issuer, horizon_ms, membership, base } = JSON.parse(file) as GenesisFields;
    demand(version === 1, 'the genesis has a version that this client does not know');
    this.machine = machine;
    this.eras = base?.eras.map((era) => ({ cluster: era.cluster, start: BigInt(era.start), membership: membershipOf(era.membership) })) ?? [];
    this.base = base && parseNote(base.certificate).tail;
    this.#lostAttachments = base?.lost_attachments?.map(({ first, last }) => [BigInt(first), BigInt(last)]) ?? [];
    const first = membershipOf(membership);
    const terms = concat(fixed(fromBase64(nonce)), text(machine), text(issuer), i64(BigInt(horizon_ms)));
    this.cluster = hex(sha256(utf8('tally genesis\n'), u32(1), terms, sized(first.encode()), this.#encodeBase()));
    this.eras.push({ cluster: this.cluster, start: this.base?.size ?? 0n, membership: first });
    demand(this.eras.every((era, i) => era.membership.epoch === BigInt(i)), 'the genesis lists its epochs out of order');
  }

  #encodeBase(): Uint8Array {
    if (!this.base) return u8(0);
    const eras = this.eras.map((era) => concat(fixed(Buffer.from(era.cluster, 'hex')), u64(era.start), sized(era.membership.encode())));
    const lost = this.#lostAttachments;
    return Buffer.concat([u8(1), u32(eras.length), ...eras, encodeTail(this.base), lost.length ? u32(lost.length) : EMPTY, ...lost.flat().map(u64)]);
  }

  /** How many entries this cluster is known to have inherited from another, if that is an ancestor. */
  inheritedFrom(ancestor: string): bigint | undefined {
    const end = this.eras.slice(0, -1).findLastIndex(({ cluster }) => cluster === ancestor) + 1;
    return end ? this.eras[recertifies(this.eras[end]) ? end + 1 : end].start : undefined;
  }

  /** Hashes an entry whose attachment was asked for. Only a successor may have lost that. */
  fullLeaf(entry: Entry): Uint8Array {
    const lost = ([first, last]: bigint[]): boolean => first <= entry.index && entry.index <= last;
    demand(!isThin(entry) || this.#lostAttachments.some(lost), 'an entry lacks its attachment');
    return entryLeaf(entry);
  }
}
