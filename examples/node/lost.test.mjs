import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import test from 'node:test';
import { checkTail } from './state.mjs';
import { Trust, base64, sha256 } from './tally.mjs';

// A real successor's tail, whose first entry has lost its attachment and whose last has one.
const { genesis, handovers, tail } = JSON.parse(readFileSync(new URL('testdata/lost.json', import.meta.url)));
const trust = new Trust(genesis);
for (const handover of handovers) trust.follow(base64(handover));

const refuses = (change) => {
  const changed = structuredClone(tail);
  change(changed.entries);
  assert.throws(() => checkTail(trust, changed), { name: 'Error' });
};

test('accepts an entry without the attachment that the genesis gives up', () => {
  assert.ok(tail.entries[0].attachmentHash);
  checkTail(trust, tail);
});

test('refuses another size or hash of it', () => {
  refuses(([lost]) => lost.attachmentSize++);
  refuses(([lost]) => (lost.attachmentHash = Buffer.alloc(32).toString('base64')));
});

test('refuses invented bytes beside its true hash', () => refuses(([lost]) => (lost.attachment = btoa('fake'))));

test('refuses any other entry without its attachment', () => refuses((entries) => {
  const bytes = base64(entries.at(-1).attachment);
  Object.assign(entries.at(-1), { attachment: undefined, attachmentSize: bytes.length, attachmentHash: sha256(bytes).toString('base64') });
}));
