// What two seats have signed of the log's first entries: their results, and the rows written since some checkpoints.
import { SIGNATURE } from './membership.js';
import type { Tree } from './merkle.js';
import type { Trust } from './trust.js';
import { Decoder, EMPTY, HASH, concat, demand, equal, sha256, u8, utf8 } from './wire.js';

const MAX_SPANS = 4;
const HEIGHT = 11n;
const BRANCH_BITS = 3n;
const BRANCHES = [0, 1, 2, 3, 4, 5, 6, 7];

/** Returns the hash of a node of a sparse tree, and whether the slot's row is under it. */
function descend(path: Decoder, height: bigint, slot: bigint, leaf: Uint8Array): [Uint8Array, boolean] {
  if (height === 0n) return [leaf, true];
  const [branches, own] = [path.u8(), Number(slot >> (BRANCH_BITS * (height - 1n))) % BRANCHES.length];
  const others = BRANCHES.filter((branch) => (branches >> branch) & 1).map((branch) => (branch === own ? undefined : path.raw(HASH)));
  const [below, hasRow] = others.includes(undefined) ? descend(path, height - 1n, slot, leaf) : [EMPTY, false];
  return [sha256(u8(3, branches), ...others.map((other) => other ?? below)), hasRow];
}

export class Attestation {
  readonly results: Tree;
  readonly #spans: { from: bigint; roots: Map<string, Uint8Array> }[] = [];

  /** Checks the signatures, and keeps the spans that both seats vouch for. */
  constructor(trust: Trust, encoded: Uint8Array) {
    const d = new Decoder(encoded).version();
    const epoch = d.u64();
    this.results = { size: d.u64(), root: d.skip(8 + HASH).raw(HASH) };
    const [head, count] = [encoded.subarray(1, d.position), d.u8()];
    demand(count <= MAX_SPANS, 'an attestation has too many spans');
    const ends = [d.position];
    while (this.#spans.length < count) {
      const span = { from: d.u64(), roots: new Map<string, Uint8Array>() };
      for (let tables = d.u32(); tables > 0; tables--) span.roots.set(d.text(), d.raw(HASH));
      this.#spans.push(span);
      ends.push(d.position);
    }
    const [first, second] = [0, 1].map(() => ({ seat: d.u8(), spans: d.u8(), signature: d.raw(SIGNATURE) }));
    d.end();
    demand(first.seat !== second.seat, 'one seat attests twice');
    demand(Math.max(first.spans, second.spans) === count, "an attestation has a span that is nobody's");
    const { cluster, membership } = trust.era(epoch);
    trust.demandNewest(epoch);
    for (const { seat, spans, signature } of [first, second]) {
      const signed = concat(utf8('tally attestation v1\n'), Buffer.from(cluster, 'hex'), head, u8(spans), encoded.subarray(ends[0], ends[spans]));
      membership.checkSignature(seat, signed, signature);
    }
    this.#spans.length = Math.min(first.spans, second.spans);
  }

  /** Returns true if the leaf is the row's newest value, and false if no entry has written the row since a state hash. */
  wrote(table: string, slot: bigint, leaf: Uint8Array, since: bigint, changes: Decoder): boolean {
    const last = this.#spans.findIndex(({ from }) => from <= since);
    demand(last >= 0 && since <= this.results.size, 'a state hash lies outside its attestation');
    demand(slot >> (BRANCH_BITS * HEIGHT) === 0n, 'a slot is out of range');
    return this.#spans.slice(0, last + 1).some(({ roots }) => {
      const root = roots.get(table);
      if (!root) return false;
      const [reached, hasRow] = descend(changes, HEIGHT, slot, leaf);
      demand(equal(reached, root), "a row's path does not lead to the attested root");
      return hasRow;
    });
  }
}
