import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import test from 'node:test';
import { Attested, State, checkBalance, checkBarrier, checkTail } from './state.mjs';
import { Trust, base64, leafHash } from './tally.mjs';

const vectors = JSON.parse(readFileSync(new URL('../../verify/testdata/proofs.json', import.meta.url)));
const trust = new Trust(vectors.genesis);
const state = new State(trust, vectors.state);

const checks = {
  state: ({ proof }) => new State(trust, proof),
  row: ({ proof }) => state.checkRow(proof),
  outcome: ({ index = 0, proof }) => state.checkOutcome(BigInt(index), proof),
  line: ({ index, proof }) => state.checkLine(BigInt(index), proof),
  fact: ({ proof }) => state.checkFact(proof),
  tail: ({ proof }) => checkTail(trust, proof),
  barrier: ({ challenge, proof }) => checkBarrier(trust, base64(challenge), proof),
};

function judge(proofs, byType) {
  for (const vector of proofs) {
    test(`${vector.valid ? 'accepts' : 'refuses'} ${vector.name}`, () => {
      const check = () => byType[vector.type](vector);
      if (vector.valid) check();
      else assert.throws(check, { name: 'Error' }); // a refusal, and not a slip such as a TypeError
    });
  }
}

judge(vectors.proofs, checks);

const newest = JSON.parse(readFileSync(new URL('../../verify/testdata/attestations.json', import.meta.url)));
const voters = new Trust(newest.genesis);
const attested = new Attested(voters, newest.attestation, new State(voters, newest.state));
judge(newest.proofs, {
  attestation: ({ proof }) => new Attested(voters, proof),
  row: ({ proof }) => attested.checkRow(proof),
  outcome: ({ index, proof }) => attested.checkOutcome(BigInt(index), proof),
});

test('a row shows only its own account', () => {
  const rows = [vectors.proofs.find(({ name }) => name === 'account 100').proof];
  assert.equal(checkBalance(state, 100n, rows), 30n);
  assert.throws(() => checkBalance(state, 101n, rows), { name: 'Error' });
});

test('refuses a number that only wraps around to the true one', () => {
  for (const field of ['balance', 'change', 'previous', 'account']) {
    const { index, proof } = structuredClone(vectors.proofs.find(({ name }) => name === 'a debit'));
    proof.line[field] = `${BigInt(proof.line[field]) + 2n ** 64n}`;
    assert.throws(() => state.checkLine(BigInt(index), proof), { name: 'Error' });
  }
});

test('refuses an id with text after it', () => {
  const entry = { id: '01890a5d-ac96-774b-bcce-b302099a8057', kind: 1, submitter: 'alice', command: Buffer.of(1), attachment: Buffer.of() };
  leafHash(entry);
  for (const rest of ['x', '0', ' and more']) assert.throws(() => leafHash({ ...entry, id: entry.id + rest }), { name: 'Error' });
});
