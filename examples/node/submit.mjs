// Logs a line of text in a Tally cluster, and verifies the receipt.
//
//   node submit.mjs USER_FOLDER TEXT [VOTER_ADDRESS...]
import { randomBytes } from 'node:crypto';
import { Connection } from './connection.mjs';
import { base64, parseNote } from './tally.mjs';

const [folder, text, ...addresses] = process.argv.slice(2);
if (text === undefined) {
  console.error('usage: node submit.mjs USER_FOLDER TEXT [VOTER_ADDRESS...]');
  process.exit(2);
}
const cluster = new Connection(folder, addresses);

function newID() {
  const id = randomBytes(16);
  id.writeUIntBE(Date.now(), 0, 6);
  id[6] = (id[6] & 0x0f) | 0x70;
  id[8] = (id[8] & 0x3f) | 0x80;
  return id.toString('hex').replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
}

const entry = { id: newID(), kind: 2, submitter: cluster.name, command: Buffer.from(text), attachment: Buffer.alloc(0) };
try {
  const saved = await cluster.call('LogService/Submit', { command: { id: entry.id, data: entry.command.toString('base64'), opaque: true } });
  const certificate = parseNote(saved.certificate);
  await cluster.reach(certificate);
  const index = BigInt(saved.entry.index ?? 0);
  cluster.trust.checkReceipt(entry, index, certificate, (saved.entry.proof ?? []).map(base64));
  console.log(`${entry.id} is saved at index ${index}, certified in epoch ${certificate.epoch}`);
} catch (error) {
  console.error(`no verified receipt for ${entry.id}; look that id up before you send the text again: ${error.message}`);
  process.exit(1);
}
