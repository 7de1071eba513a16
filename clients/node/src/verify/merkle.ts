// RFC 6962 trees. A path is a proof's hashes, end to end.
import { Decoder, HASH, demand, equal, fixed, sha256, u8 } from './wire.js';

/** A tree, of which only the size and the root are known. */
export interface Tree {
  readonly size: bigint;
  readonly root: Uint8Array;
}

/** A leaf's place in a tree. Its path is in parts, which a joint proof shares between leaves. */
export interface Inclusion {
  readonly index: bigint;
  readonly leaf: Uint8Array;
  readonly path: Uint8Array[];
}

const NODE = u8(1);
const node = (left: Uint8Array, right: Uint8Array): Uint8Array => sha256(NODE, left, right);
const checkRoot = (reached: Uint8Array, root: Uint8Array): void => demand(equal(reached, root), 'a proof does not lead to the signed root');

export const join = (hashes: Uint8Array[]): Uint8Array => Buffer.concat(hashes.map((each) => fixed(each)));

/** Returns the root that an inclusion proof leads to. */
export function climb(hash: Uint8Array, index: bigint, size: bigint, path: Uint8Array): Uint8Array {
  demand(index < size, 'an index is past the end of its tree');
  const siblings = new Decoder(path);
  for (let last = size - 1n; last; index >>= 1n, last >>= 1n) {
    if (index & 1n) hash = node(siblings.raw(HASH), hash);
    else if (index !== last) hash = node(hash, siblings.raw(HASH));
  }
  siblings.end();
  return hash;
}

export function checkInclusion(tree: Tree, leaf: Uint8Array, index: bigint, path: Uint8Array): void {
  checkRoot(climb(leaf, index, tree.size, path), tree.root);
}

/** Checks a joint proof, and fills in each leaf's own path. */
export function checkJoint(tree: Tree, leaves: Inclusion[], proof: Uint8Array): void {
  const rising = leaves.every(({ index }, i) => index < tree.size && (i === 0 || leaves[i - 1].index <= index));
  demand(rising, 'the indexes of a joint proof are out of order');
  const hashes = new Decoder(proof);
  const root = (under: Inclusion[], from: bigint, to: bigint, width: bigint): Uint8Array => {
    if (under.length === 0) return hashes.raw(HASH);
    if (to - from === 1n) {
      demand(under.slice(1).every(({ leaf }) => equal(leaf, under[0].leaf)), 'two entries have one index');
      return under[0].leaf;
    }
    while (width >= to - from) width >>= 1n;
    const middle = from + width;
    const left = root(under.filter(({ index }) => index < middle), from, middle, width);
    const right = root(under.filter(({ index }) => index >= middle), middle, to, width);
    for (const { index, path } of under) path.push(index < middle ? right : left);
    return node(left, right);
  };
  checkRoot(root(leaves, 0n, tree.size, 1n << 63n), tree.root);
  hashes.end();
}

/** Checks a consistency proof: that a tree starts with an older one. */
export function checkPrefix(tree: Tree, old: Tree, path: Uint8Array): void {
  demand(old.size <= tree.size, 'a prefix is longer than its tree');
  if (old.size === 0n || old.size === tree.size) {
    return demand(path.length === 0 && equal(old.root, old.size ? tree.root : sha256()), 'a prefix has another root');
  }
  let [index, last] = [old.size - 1n, tree.size - 1n];
  for (; index & 1n; index >>= 1n) last >>= 1n;
  const siblings = new Decoder(path);
  let prefix = index ? siblings.raw(HASH) : old.root;
  let whole = prefix;
  for (; last; index >>= 1n, last >>= 1n) {
    if (index & 1n) {
      const left = siblings.raw(HASH);
      [prefix, whole] = [node(left, prefix), node(left, whole)];
    } else if (index !== last) whole = node(whole, siblings.raw(HASH));
  }
  siblings.end();
  checkRoot(prefix, old.root);
  checkRoot(whole, tree.root);
}

/** Checks that some leaves lie in a tree from an index on. */
export function checkRange(tree: Tree, first: bigint, frontier: Uint8Array[], leaves: Uint8Array[], path: Uint8Array): void {
  const peaks = frontier.map((each) => fixed(each));
  demand(leaves.length && peaks.length === first.toString(2).replaceAll('0', '').length, 'a range is empty or has a malformed frontier');
  let size = first;
  for (let hash of leaves) {
    for (let n = size++; n & 1n; n >>= 1n) hash = node(peaks.pop()!, hash);
    peaks.push(hash);
  }
  checkPrefix(tree, { size, root: peaks.reduceRight((right, left) => node(left, right)) }, path);
}

/** Checks many leaves of one tree. It stops at the first node that an earlier path has proved, so a neighbour takes a hash or two. */
export class Neighbours {
  readonly #size: bigint;
  /** The root is node 1, and the children of n are 2n and 2n + 1. */
  readonly #proved = new Map<bigint, Uint8Array>();
  #firstLeaf = 1n;

  constructor(tree: Tree) {
    this.#size = tree.size;
    this.#proved.set(1n, tree.root);
    while (this.#firstLeaf < tree.size) this.#firstLeaf <<= 1n;
  }

  check(hash: Uint8Array, index: bigint, path: Uint8Array): void {
    demand(index < this.#size, 'an index is past the end of its tree');
    const [siblings, met] = [new Decoder(path), new Map<bigint, Uint8Array>()];
    let at = this.#firstLeaf + index;
    for (let last = this.#firstLeaf + this.#size - 1n; !this.#proved.has(at); at >>= 1n, last >>= 1n) {
      met.set(at, hash);
      if (at & 1n || at !== last) {
        const sibling = siblings.raw(HASH);
        met.set(at ^ 1n, sibling);
        hash = at & 1n ? node(sibling, hash) : node(hash, sibling);
      }
    }
    checkRoot(hash, this.#proved.get(at)!);
    met.forEach((value, key) => this.#proved.set(key, value));
  }
}
