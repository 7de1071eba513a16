// Checks Tally's receipts as spec/formats.md describes them. Every check throws when it fails.
import { createHash, createPublicKey, verify } from 'node:crypto';

export function require(condition, problem) {
  if (!condition) throw new Error(problem);
}

export const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
export const sha256 = (...parts) => createHash('sha256').update(join(...parts)).digest();
const integer = (size, fit) => (value) => {
  const n = BigInt(value);
  require(fit(8 * size, n) === n, 'a number is out of range');
  return Buffer.from(BigInt.asUintN(8 * size, n).toString(16).padStart(2 * size, '0'), 'hex');
};
export const [u8, u32, u64] = [1, 4, 8].map((size) => integer(size, BigInt.asUintN));
export const i64 = integer(8, BigInt.asIntN);
export const bytes = (value) => join(u32(Buffer.byteLength(value)), value);
export const base64 = (text) => Buffer.from(text, 'base64');

export function reader(buffer) {
  const take = (n) => {
    require(n <= buffer.length, 'an encoding ends early');
    const taken = buffer.subarray(0, n);
    buffer = buffer.subarray(n);
    return taken;
  };
  const u32 = () => take(4).readUInt32BE();
  return {
    take, u32,
    u64: () => take(8).readBigUInt64BE(),
    i64: () => take(8).readBigInt64BE(),
    bytes: () => take(u32()),
    version: () => require(take(1)[0] === 1, 'an unknown version'),
    end: () => require(buffer.length === 0, 'bytes follow an encoding'),
  };
}

// An entry whose attachment is left out has its size and hash as withheld.
export function leafHash({ id, kind, submitter, command, attachment, withheld = undefined }) {
  const { size, hash } = withheld ?? { size: attachment.length, hash: sha256(attachment) };
  const name = Buffer.from(submitter);
  const digits = id.replaceAll('-', '');
  const idBytes = Buffer.from(digits, 'hex'); // which stops at the first pair that is not hex
  require(digits.length === 32 && idBytes.length === 16 && name.length <= 64 && command.length + size <= 2 ** 20, 'an invalid entry');
  return sha256([0, 1], idBytes, u8(kind), [name.length], name, bytes(command), u32(size), hash);
}

// climb returns the root that an inclusion proof leads to.
export function climb(hash, index, proof, size) {
  require(0n <= index && index < size && proof.every((sibling) => sibling.length === 32), 'a malformed proof');
  const rest = [...proof];
  const next = () => (require(rest.length > 0, 'the proof is too short'), rest.shift());
  for (let last = size - 1n; last > 0n; index /= 2n, last /= 2n) {
    if (index % 2n === 1n) hash = sha256([1], next(), hash);
    else if (index < last) hash = sha256([1], hash, next());
  }
  require(rest.length === 0, 'the proof is too long');
  return hash;
}

export function checkInclusion(hash, index, proof, { size, root }) {
  require(climb(hash, index, proof, size).equals(root), 'the proof does not lead to the certified root');
}

const encodeSeat = (s) => join(bytes(s.name), bytes(s.address), bytes(s.identity), u64(s.generation), base64(s.key));
const encodeMembership = (m) => join([1], u64(m.epoch), ...m.seats.map(encodeSeat));

function parseMembership(raw) {
  const r = reader(raw);
  r.version();
  const epoch = r.u64();
  const seats = [0, 1, 2].map(() => ({
    name: `${r.bytes()}`, address: `${r.bytes()}`, identity: `${r.bytes()}`, generation: r.u64(), key: r.take(32).toString('base64'),
  }));
  r.end();
  return { epoch, seats };
}

function checkFollows(old, next) {
  require(next.epoch === BigInt(old.epoch) + 1n, 'a handover skips an epoch');
  for (const [i, seat] of next.seats.entries()) {
    const was = old.seats[i];
    const renewed = seat.name === was.name && seat.generation === BigInt(was.generation) + 1n && seat.key !== was.key;
    require(renewed || encodeSeat(seat).equals(encodeSeat(was)), 'a seat changes without a new generation');
  }
  for (const field of ['name', 'identity', 'key']) {
    require(new Set(next.seats.map((seat) => seat[field])).size === 3, `two seats share a ${field}`);
  }
}

const signedText = (c) =>
  `tally/v1/${c.cluster}\n${c.size}\n${c.root.toString('base64')}\nepoch ${c.epoch}\nterm ${c.term}\nslot ${c.slot}\n` +
  `chain ${c.chain.toString('base64')}\ntime ${c.time}\nforgotten ${c.forgotten}\n`;

export function parseNote(note) {
  const tail = 'tally/v1/([0-9a-f]{64})\n(\\d+)\n(\\S{44})\nepoch (\\d+)\nterm (\\d+)\nslot (\\d+)\nchain (\\S{44})\ntime (-?\\d+)\nforgotten (-?\\d+)\n';
  const m = note.match(new RegExp(`^${tail}\n(— [^\\s+]+ \\S+\n){2,100}$`));
  require(m, 'not a certificate');
  const [size, epoch, term, slot, time, forgotten] = [2, 4, 5, 6, 8, 9].map((i) => BigInt(m[i]));
  // Lines of other signers, such as witnesses, are passed over.
  const lines = [...note.matchAll(/^— seat-([1-3]) (\S{92})$/gm)].map(([, seat, blob]) => ({ seat: seat - 1, blob: base64(blob) }));
  const signatures = [lines[0], lines.find(({ seat }) => seat !== lines[0].seat)];
  require(signatures[1], 'two seats have not signed');
  const c = { cluster: m[1], size, root: base64(m[3]), epoch, term, slot, chain: base64(m[7]), time, forgotten, signatures };
  require(note.startsWith(signedText(c)), 'not a certificate');
  return c;
}

function readCertificate(r) {
  r.version();
  return {
    cluster: r.take(32).toString('hex'), epoch: r.u64(), term: r.u64(), slot: r.u64(), chain: r.take(32),
    time: r.i64(), forgotten: r.i64(), size: r.u64(), root: r.take(32),
    signatures: [0, 1].map(() => ({ seat: r.take(1)[0], blob: r.take(68) })),
  };
}

export function clusterID({ version, nonce, machine, issuer, horizon_ms: horizon, membership, base }) {
  require(version === 1, 'an unknown version of the genesis');
  const parts = ['tally genesis\n', u32(version), base64(nonce), bytes(machine), bytes(issuer), u64(horizon), bytes(encodeMembership(membership)), [base ? 1 : 0]];
  if (base) {
    const c = parseNote(base.certificate);
    parts.push(u32(base.eras.length));
    for (const era of base.eras) parts.push(Buffer.from(era.cluster, 'hex'), u64(era.start), bytes(encodeMembership(era.membership)));
    parts.push(Buffer.from(c.cluster, 'hex'), ...[c.epoch, c.term, c.slot].map(u64), c.chain, i64(c.time), i64(c.forgotten), u64(c.size), c.root);
    const lost = base.lost_attachments ?? [];
    if (lost.length > 0) parts.push(u32(lost.length), ...lost.flatMap(({ first, last }) => [u64(first), u64(last)]));
  }
  return sha256(...parts).toString('hex');
}

// Trust is the newest era that has been reached from a genesis.
export class Trust {
  constructor(genesis) {
    this.cluster = clusterID(genesis);
    this.membership = genesis.membership;
    this.boundary = genesis.base && parseNote(genesis.base.certificate); // the tail that this era continues from
    this.lost = genesis.base?.lost_attachments ?? [];
  }

  // hasLost says whether an entry may lack its attachment. A thin entry hashes like a full one, so no proof can tell.
  hasLost(index) { return this.lost.some(({ first, last }) => BigInt(first) <= index && index <= BigInt(last)); }

  get epoch() { return BigInt(this.membership.epoch); }

  get #start() { return this.boundary?.size ?? 0n; }

  #checkSigned(c) {
    require(c.cluster === this.cluster, `the certificate is of cluster ${c.cluster}, not ${this.cluster}`);
    require(c.epoch === this.epoch && c.size >= this.#start, `the certificate is not of epoch ${this.epoch}`);
    require(c.signatures[0].seat !== c.signatures[1].seat, 'one seat signed twice');
    for (const { seat, blob } of c.signatures) {
      this.checkSignature(seat, Buffer.from(signedText(c)), blob.subarray(4));
      const keyID = sha256(`seat-${seat + 1}\n`, [1], base64(this.membership.seats[seat].key)).subarray(0, 4);
      require(keyID.equals(blob.subarray(0, 4)), 'a false signature');
    }
  }

  checkSignature(seat, text, signature) {
    require(seat < 3, 'there is no such seat');
    const x = base64(this.membership.seats[seat].key).toString('base64url');
    require(verify(null, text, createPublicKey({ format: 'jwk', key: { kty: 'OKP', crv: 'Ed25519', x } }), signature), 'a false signature');
  }

  follow(handover) {
    const r = reader(handover);
    const certificate = readCertificate(r);
    const command = r.bytes();
    const proof = Array.from({ length: r.u32() }, () => r.take(32));
    r.end();
    const next = parseMembership(command);
    checkFollows(this.membership, next);
    this.#checkSigned(certificate);
    require(certificate.size > this.#start, 'a handover lies before its era');
    const entry = { id: '0'.repeat(32), kind: 3, submitter: '', command, attachment: Buffer.alloc(0) };
    checkInclusion(leafHash(entry), certificate.size - 1n, proof, certificate);
    [this.membership, this.boundary] = [next, certificate];
  }

  check(certificate) {
    if (!this.boundary || signedText(certificate) !== signedText(this.boundary)) this.#checkSigned(certificate);
  }

  checkReceipt(entry, index, certificate, proof) {
    this.check(certificate);
    checkInclusion(leafHash(entry), index, proof, certificate);
  }
}
