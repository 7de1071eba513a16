// Checks one node's answer to Follow, as "Following accounts" in spec/state-proofs.md describes.
import { create, fromBinary } from '@bufbuild/protobuf';
import type { Frames } from './frames.js';
import { withShared } from './history.js';
import { type Node, NodeError, PERMISSION_DENIED } from './node.js';
import { type Balance, readAccount, readOwner } from './rows.js';
import type { Entry } from './tally/v1/common_pb.js';
import { type FollowResponse, FollowResponseSchema } from './tally/v1/follow_pb.js';
import { type Line, LineSchema, type RowProof } from './tally/v1/proof_pb.js';
import type { Tail } from './verify/certificate.js';
import type { State } from './verify/state.js';
import { Decoder, HASH, demand, equal, sha256 } from './verify/wire.js';

const MAX_LINES = 1 << 20;

/** What one entry did to one owner's accounts. */
export interface Link {
  readonly source: Uint8Array;
  readonly sight: number;
  readonly index: bigint;
  readonly timeMs: bigint;
  readonly lines: Line[];
}

/** What is proved between two state hashes. */
export interface Update {
  readonly before: bigint;
  readonly size: bigint;
  /** The owners of which the links are all that happened in between. */
  readonly chained: Set<string>;
  readonly accounts: Map<bigint, Balance | undefined>;
  readonly links: Link[];
}

export const hidesEntry = ({ sight }: Link, readsAll: boolean): boolean => sight === 2 || (sight === 1 && !readsAll);

function decodeLink(encoded: Uint8Array): Link {
  const d = new Decoder(encoded);
  const link: Link = { source: d.raw(HASH), sight: d.u8(), index: d.varint(), timeMs: d.zigzag(), lines: [] };
  do {
    const place = { account: d.varint(), more: Number(d.varint()), previous: d.varint() };
    link.lines.push(create(LineSchema, { ...place, change: d.zigzag(), balance: d.zigzag(), held: d.zigzag() }));
  } while (d.hasMore());
  return link;
}

function checkAccounts(part: FollowResponse, state: State): Update['accounts'] {
  const accounts: Update['accounts'] = new Map();
  let before: RowProof[] = [];
  for (const { account, rows, shared } of part.accounts) {
    for (let i = 0; i < Math.min(rows.length, shared.length, before.length); i++) rows[i].path = withShared(rows[i].path, shared[i], before[i].path);
    if (rows.length) before = rows;
    accounts.set(account, readAccount(account, before, state));
  }
  return accounts;
}

export class Updates {
  /** Those still to be read, with the next at the end. */
  #entries: Entry[] = [];
  #chains = new Map<string, Uint8Array>();

  constructor(private readonly node: Node, private readonly frames: Frames, private size: bigint) {}

  async #receive(): Promise<FollowResponse> {
    const [[flags], frame] = [await this.frames.take(1), await this.frames.read()];
    if (flags) throw new NodeError(frame.includes('"permission_denied"') ? PERMISSION_DENIED : 0, frame.toString());
    const part = fromBinary(FollowResponseSchema, frame);
    this.#entries = part.entries.toReversed();
    return part;
  }

  /** Reads an update up to its entries. A heartbeat has only a tail. */
  async next(): Promise<[Tail, Update?]> {
    const part = await this.#receive();
    const tail = this.node.trust.check(await this.node.certificate(part.certificate));
    if (!part.state) return [tail];
    const [state, before] = [await this.node.state(part.state), this.size];
    demand(state.size >= before, 'an update is older than the one before it');
    const owners = part.owners.map(({ row }) => readOwner(row, state));
    const [names, proved] = [owners.map(([name]) => name), new Map(owners)];
    const chained = new Set(names.filter((_, i) => part.owners[i].chained));
    for (const name of chained) demand(this.#chains.has(name), 'an update extends a chain that was never proved');
    const links = await this.#readLinks(part, names, chained);
    for (const name of chained) demand(equal(this.#chains.get(name)!, proved.get(name)!), "an update's links do not lead to the proved chain");
    [this.size, this.#chains] = [state.size, proved];
    return [tail, { before, size: state.size, chained, accounts: checkAccounts(part, state), links }];
  }

  /** Extends the chains by the update's links. */
  async #readLinks(part: FollowResponse, owners: string[], chained: Set<string>): Promise<Link[]> {
    const links: Link[] = [];
    for (let lines = 0; ; part = await this.#receive()) {
      for (const packed = new Decoder(part.links); packed.hasMore(); ) {
        const [owner, encoded] = [owners[packed.u32()], packed.sized()];
        const link = decodeLink(encoded);
        lines += link.lines.length;
        demand(chained.has(owner) && lines <= MAX_LINES && (links.at(-1)?.index ?? 0n) <= link.index, 'a link is out of place');
        this.#chains.set(owner, sha256(this.#chains.get(owner)!, encoded));
        links.push(link);
      }
      if (part.linked) return links;
      demand(part.links.length, 'a part of an update is empty');
    }
  }

  /** Reads the update's next entry, which must be that of a link. */
  async entryOf(link: Link): Promise<Entry> {
    if (this.#entries.length === 0) await this.#receive();
    const entry = this.#entries.pop();
    demand(entry?.index === link.index, 'an update leaves out an entry');
    demand(equal(sha256(this.node.trust.genesis.fullLeaf(entry), entry.result), link.source), 'an entry is not that of its link');
    return entry;
  }
}
