import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import test from 'node:test';
import { Trust, base64, clusterID, leafHash, parseNote } from './tally.mjs';

const vectors = JSON.parse(readFileSync(new URL('../../verify/testdata/vectors.json', import.meta.url)));
const entryOf = (e) => ({ ...e, command: base64(e.command), attachment: base64(e.attachment) });

test('cluster ids', () => {
  assert.equal(clusterID(vectors.genesis), vectors.cluster);
  assert.equal(clusterID(vectors.successor_genesis), vectors.successor_cluster);
});

test('leaves', () => {
  for (const { entry, hash } of vectors.leaves) assert.equal(leafHash(entryOf(entry)).toString('base64'), hash);
});

for (const r of vectors.receipts) {
  test(`${r.valid ? 'accepts' : 'refuses'} ${r.name}`, () => {
    const check = () => {
      const trust = new Trust(r.successor ? vectors.successor_genesis : vectors.genesis);
      for (const handover of r.handovers) trust.follow(base64(handover));
      trust.checkReceipt(entryOf(r.entry), BigInt(r.index), parseNote(r.certificate), r.proof.map(base64));
    };
    if (r.valid) check();
    else assert.throws(check, { name: 'Error' }); // a refusal, and not a slip such as a TypeError
  });
}
