// Logs a line of text in a Tally cluster, and verifies the receipt.
//
//   node submit.mjs USER_FOLDER TEXT [VOTER_ADDRESS...]
import { X509Certificate, randomBytes } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { request } from 'node:https';
import { resolve } from 'node:path';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { Trust, base64, parseNote } from './tally.mjs';

const [folder, text, ...addresses] = process.argv.slice(2);
if (text === undefined) {
  console.error('usage: node submit.mjs USER_FOLDER TEXT [VOTER_ADDRESS...]');
  process.exit(2);
}
const read = (name) => new TextDecoder().decode(readFileSync(resolve(folder, name)));
const credential = read('credential.pem');
const tls = { ca: read('ca.pem'), cert: credential, key: credential, minVersion: 'TLSv1.3' };
const trust = new Trust(JSON.parse(read('genesis.json')));
const voters = addresses.length ? addresses : trust.membership.seats.map((seat) => seat.address);

async function post(address, method, message) {
  const options = { ...tls, method: 'POST', headers: { 'Content-Type': 'application/json' }, signal: AbortSignal.timeout(10_000) };
  const response = await new Promise((answered, failed) =>
    request(`https://${address}/tally.v1.LogService/${method}`, options, answered).on('error', failed).end(JSON.stringify(message)));
  const answer = await json(response);
  if (response.statusCode === 200) return answer;
  throw Object.assign(new Error(answer.message), { final: !['unavailable', 'resource_exhausted'].includes(answer.code) });
}

// A resent command keeps its id, so it is in the log at most once.
async function call(method, message) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await post(voters[0], method, message);
    } catch (error) {
      if (error.final || attempt === 12) throw error;
      voters.push(voters.shift());
      await sleep(100 * attempt);
    }
  }
}

function newID() {
  const id = randomBytes(16);
  id.writeUIntBE(Date.now(), 0, 6);
  id[6] = (id[6] & 0x0f) | 0x70;
  id[8] = (id[8] & 0x3f) | 0x80;
  return id.toString('hex').replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
}

const submitter = new X509Certificate(credential).toLegacyObject().subject.CN;
const entry = { id: newID(), kind: 2, submitter, command: Buffer.from(text), attachment: Buffer.alloc(0) };
try {
  const saved = await call('Submit', { command: { id: entry.id, data: entry.command.toString('base64'), opaque: true } });
  const certificate = parseNote(saved.certificate);
  while (trust.epoch < certificate.epoch) {
    const { handovers } = await call('GetHandovers', { afterEpoch: `${trust.epoch}` });
    if (!handovers) throw new Error(`the voter has no handover to epoch ${certificate.epoch}`);
    for (const handover of handovers) if (trust.epoch < certificate.epoch) trust.follow(base64(handover));
  }
  const index = BigInt(saved.entry.index ?? 0);
  trust.checkReceipt(entry, index, certificate, (saved.entry.proof ?? []).map(base64));
  console.log(`${entry.id} is saved at index ${index}, certified in epoch ${certificate.epoch}`);
} catch (error) {
  console.error(`no verified receipt for ${entry.id}; look that id up before you send the text again: ${error.message}`);
  process.exit(1);
}
