// A state on which two voters are proved to agree.
import { Kind, type Layout, type Stamp, type StateProof } from '../tally/v1/common_pb.js';
import type { TailResponse } from '../tally/v1/log_pb.js';
import type { Line, LineProof, RowProof } from '../tally/v1/proof_pb.js';
import { Attestation } from './attestation.js';
import { parseNote } from './certificate.js';
import { leaf, parseId, resultLeaf, stampedLeaf } from './leaves.js';
import { type Tree, checkInclusion, checkRange, climb, join } from './merkle.js';
import type { Trust } from './trust.js';
import { Decoder, SALT, concat, demand, equal, fixed, i64, isZero, sha256, sized, text, u32, u64, u8, utf8 } from './wire.js';

function hashOf({ timeMs, snapshot, facts, tables }: Layout): Uint8Array {
  demand(facts, 'a layout has no facts');
  const listed = Buffer.concat(tables.flatMap(({ name, rows, root }) => [text(name), u64(rows), fixed(root)]));
  return sha256(utf8('tally machine v2\n'), i64(timeMs), fixed(snapshot), u64(facts.rows), fixed(facts.root), u32(tables.length), listed);
}

/** Checks the proofs of results, lines and rows. */
export class State {
  private constructor(readonly results: Tree, private readonly hashed?: StateProof, private readonly attestation?: Attestation) {}

  /** Accepts a state whose hash two seats have logged. */
  static hashed(trust: Trust, proof: StateProof): State {
    const { size, witnesses, layout } = proof;
    const log = trust.check(parseNote(proof.certificate));
    const claim = concat(u8(1), u64(size), sha256(utf8('tally state v1\n'), u64(size), join([proof.logRoot, proof.resultsRoot, proof.machineHash])));
    demand(witnesses.length === 2 && witnesses[0].seat !== witnesses[1].seat, 'a state hash lacks the word of two seats');
    for (const w of witnesses) {
      demand(w.index > size && trust.seated(w.seat, w.index), 'a witness cannot vouch for the state');
      checkInclusion(log, leaf(parseId(w.id), Kind.STATE_HASH, w.seat, claim), w.index, join(w.proof));
    }
    demand(!layout || equal(hashOf(layout), proof.machineHash), 'the layout is not that of the state');
    return new State({ size, root: proof.resultsRoot }, proof);
  }

  /** Accepts an attestation. It proves rows only together with an earlier state hash. */
  static attested(trust: Trust, encoded: Uint8Array, over?: State): State {
    const attestation = new Attestation(trust, encoded);
    return new State(attestation.results, over?.hashed, attestation);
  }

  get size(): bigint {
    return this.results.size;
  }

  checkResult(index: bigint, result: Uint8Array, stamp: Stamp | undefined, path: Uint8Array): void {
    checkInclusion(this.results, resultLeaf(result, stamp), index, path);
  }

  /** Returns what the entry at an index did to an account. The path is that in the tree of results. */
  checkLine(index: bigint, { line, ...proof }: LineProof, path: Uint8Array): Line {
    demand(line, 'a proof has no line');
    const amounts = [line.change, line.balance, line.held].map(i64);
    const hash = sha256(u8(0), fixed(proof.salt, SALT), u64(line.account), u32(line.more), u64(line.previous), ...amounts);
    const root = climb(hash, BigInt(proof.place), BigInt(proof.lines), proof.linePath);
    checkInclusion(this.results, stampedLeaf(proof.timeMs, proof.resultHash, proof.lines, root), index, path);
    return line;
  }

  /** Returns a row, which is empty if its slot has never been used. The caller checks that it is the row that it asked for. */
  checkRow({ table, slot, salt, row, path, changes }: RowProof): Uint8Array {
    demand(this.hashed?.layout, 'the state has no tables');
    const [hash, paths] = [sha256(u8(0), fixed(salt, SALT), row), new Decoder(changes)];
    const written = this.attestation?.wrote(table, slot, hash, this.hashed.size, paths);
    paths.end();
    const listed = this.hashed.layout.tables.find(({ name }) => name === table);
    if (written) demand(path.length === 0, 'a row has two proofs');
    else if (listed && slot < listed.rows) checkInclusion({ size: listed.rows, root: listed.root }, hash, slot, path);
    else demand(path.length === 0 && row.length === 0 && isZero(salt), 'an unused slot has a row');
    return row;
  }

  checkFact(fact: { type: number; key: string; index: bigint; value: Uint8Array }, place: bigint, path: Uint8Array): void {
    const facts = this.hashed?.layout?.facts;
    demand(facts, 'the state has no facts');
    checkInclusion({ size: facts.rows, root: facts.root }, sha256(u8(0, fact.type), text(fact.key), u64(fact.index), sized(fact.value)), place, path);
  }
}

/** Checks the entries and results in one message of a tail that has attachments and a state, and is not packed. */
export function checkTail(trust: Trust, m: TailResponse): void {
  demand(m.state && m.entries.every(({ index }, i) => index === m.first + BigInt(i)), 'a tail has no state, or an entry under another index');
  const [entries, results] = [m.entries.map((e) => trust.genesis.fullLeaf(e)), m.entries.map((e) => resultLeaf(e.result, e.stamp))];
  checkRange(trust.check(parseNote(m.certificate)), m.first, m.frontier, entries, join(m.proof));
  checkRange(State.hashed(trust, m.state).results, m.first, m.resultsFrontier, results, join(m.resultsProof));
}
