// Reads a genesis and a list of receipt files on standard input, and prints for each why it is refused, or "".
// It only renames a file's fields to the API's. Every check but that of the file's two labels is the example's own.
import { json } from 'node:stream/consumers';
import { State } from '../state.mjs';
import { Trust, base64, bytes, i64, join, parseNote, require, u8, u32, u64 } from '../tally.mjs';

const joined = (hashes) => join(...(hashes ?? []).map(base64));

function encodeHandover({ membership, certificate, proof }) {
  const c = parseNote(certificate);
  const seats = membership.seats.flatMap((s) => [bytes(s.name), bytes(s.address), bytes(s.identity), u64(s.generation), base64(s.key)]);
  return join(
    [1], Buffer.from(c.cluster, 'hex'), ...[c.epoch, c.term, c.slot].map(u64), c.chain, i64(c.time), i64(c.forgotten), u64(c.size), c.root,
    ...c.signatures.flatMap(({ seat, blob }) => [u8(seat), blob]),
    bytes(join([1], u64(membership.epoch), ...seats)), u32(proof?.length ?? 0), joined(proof));
}

function check(genesis, file) {
  const trust = new Trust(genesis);
  require(file.version === 1 && file.cluster === trust.cluster, 'the file has another version or cluster');
  for (const handover of file.handovers) trust.follow(encodeHandover(handover));
  for (const { entries, certificate, state: { state: s, layout, ...vouched } } of file.pages) {
    const state = new State(trust, {
      ...vouched, size: s.size, logRoot: s.log, resultsRoot: s.results, machineHash: s.machine, layout: layout && { ...layout, timeMs: layout.time },
    });
    for (const { stamp, ...e } of entries) {
      const entry = { ...e, command: base64(e.command), attachment: base64(e.attachment ?? '') };
      if (e.attachment_size) entry.withheld = { size: e.attachment_size, hash: base64(e.attachment_hash) };
      trust.checkReceipt(entry, BigInt(e.index), parseNote(certificate), e.proof.map(base64));
      state.checkOutcome(BigInt(e.index), {
        result: e.result, stamp: stamp && { ...stamp, timeMs: stamp.time, linesRoot: stamp.lines_root }, path: joined(e.result_proof).toString('base64'),
      });
    }
  }
}

const { genesis, files } = await json(process.stdin);
console.log(JSON.stringify(files.map((file) => {
  try {
    check(genesis, file);
    return '';
  } catch (error) {
    if (error.name !== 'Error') throw error; // a slip such as a TypeError is no refusal
    return error.message;
  }
})));
