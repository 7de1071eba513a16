// The proofs of facts in an answer of tally-join/1, which are JSON.
import { type JsonObject, fromJson } from '@bufbuild/protobuf';
import { StateProofSchema } from '../tally/v1/common_pb.js';
import { parseNote } from './certificate.js';
import { type MembershipFields, membershipOf } from './genesis.js';
import { join } from './merkle.js';
import { State } from './state.js';
import type { Trust } from './trust.js';
import { fromBase64 } from './wire.js';

export interface Fact {
  type: number;
  key: string;
  index: bigint;
  value: Buffer;
}

interface StateFields {
  state: { size: number; log: string; results: string; machine: string };
  witnesses: JsonObject[];
  certificate: string;
  layout: JsonObject;
}

/** Its numbers count things, and so are far below 2^53. One that was rounded would prove nothing. */
export interface JoinAnswer {
  error?: string;
  handovers?: { membership: MembershipFields; certificate: string; proof: string[] | null }[];
  proofs?: { fact: { type: number; key: string; index: number; value: string | null }; place: number; path: string[] | null; state: StateFields }[];
}

const pathOf = (hashes: string[] | null): Uint8Array => join((hashes ?? []).map(fromBase64));

function stateOf(trust: Trust, { state, witnesses, certificate, layout }: StateFields): State {
  const roots = { size: state.size, logRoot: state.log, resultsRoot: state.results, machineHash: state.machine };
  const fields = { ...roots, witnesses, certificate, layout: { ...layout, timeMs: layout.time } };
  return State.hashed(trust, fromJson(StateProofSchema, fields, { ignoreUnknownFields: true }));
}

/** Follows the answer's handovers, and checks each of its rows. One that is malformed may throw any error. */
export function provedFacts(trust: Trust, { handovers = [], proofs = [] }: JoinAnswer): Fact[] {
  for (const each of handovers) trust.follow({ certificate: parseNote(each.certificate), membership: membershipOf(each.membership), path: pathOf(each.proof) });
  return proofs.map(({ fact: { type, key, index, value }, place, path, state }) => {
    const fact = { type, key, index: BigInt(index), value: fromBase64(value ?? '') };
    stateOf(trust, state).checkFact(fact, BigInt(place), pathOf(path));
    return fact;
  });
}
