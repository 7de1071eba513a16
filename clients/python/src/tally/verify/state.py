"""A state on which two voters are proved to agree."""

from dataclasses import dataclass, replace

from ..v1.common_pb2 import KIND_STATE_HASH, Layout, Stamp, StateProof
from ..v1.log_pb2 import TailResponse
from ..v1.proof_pb2 import Line, LineProof, RowProof
from .attestation import Attestation
from .certificate import Certificate
from .leaves import leaf, parse_id, result_leaf, stamp_of, stamped_leaf
from .merkle import Merkle, climb, join
from .trust import Trust
from .wire import SALT, Decoder, fixed, i64, require, sha256, sized, text, u8, u32, u64


def _hash(layout: Layout) -> bytes:
    facts = u64(layout.facts.rows) + fixed(layout.facts.root)
    tables = [text(table.name) + u64(table.rows) + fixed(table.root) for table in layout.tables]
    return sha256(b"tally machine v2\n", i64(layout.time_ms), fixed(layout.snapshot), facts, u32(len(tables)), *tables)


@dataclass(frozen=True)
class State:
    """Checks the proofs of results, lines and rows."""

    results: Merkle
    _hashed: StateProof  # empty if there is only an attestation
    _attestation: Attestation | None

    @staticmethod
    def hashed(trust: Trust, proof: StateProof) -> "State":
        """Accepts a state whose hash two seats have logged."""
        log = trust.check(Certificate.parse(proof.certificate))
        roots = join((proof.log_root, proof.results_root, proof.machine_hash))
        claim = b"\1" + u64(proof.size) + sha256(b"tally state v1\n", u64(proof.size), roots)
        require(len(proof.witnesses) == len({w.seat for w in proof.witnesses}) == 2, "a state hash lacks the word of two seats")
        for w in proof.witnesses:
            require(w.index > proof.size and trust.seated(w.seat, w.index), "a witness cannot vouch for the state")
            log.check_inclusion(leaf(parse_id(w.id), KIND_STATE_HASH, w.seat, claim), w.index, join(w.proof))
        require(not proof.HasField("layout") or _hash(proof.layout) == proof.machine_hash, "the layout is not that of the state")
        return State(Merkle(proof.size, proof.results_root), proof, None)

    @staticmethod
    def attested(trust: Trust, encoded: bytes) -> "State":
        """Accepts an attestation. The state proves results and lines, and no rows."""
        attestation = Attestation(trust, encoded)
        return State(attestation.results, StateProof(), attestation)

    def over(self, base: "State") -> "State":
        """Joins an attested state to an earlier state hash, so that it proves rows too."""
        return replace(self, _hashed=base._hashed)

    @property
    def size(self) -> int:
        return self.results.size

    def check_result(self, index: int, result: bytes, stamp: Stamp | None, path: bytes) -> None:
        self.results.check_inclusion(result_leaf(result, stamp), index, path)

    def check_line(self, index: int, proof: LineProof, path: bytes) -> Line:
        """Returns what the entry at an index did to an account. The path is that in the tree of results."""
        line = proof.line
        amounts = i64(line.change) + i64(line.balance) + i64(line.held)
        digest = sha256(b"\0", fixed(proof.salt, SALT), u64(line.account), u32(line.more), u64(line.previous), amounts)
        root = climb(digest, proof.place, proof.lines, proof.line_path)
        self.results.check_inclusion(stamped_leaf(proof.time_ms, proof.result_hash, proof.lines, root), index, path)
        return line

    def check_row(self, proof: RowProof) -> bytes:
        """Returns a row, which is empty if its slot has never been used. The caller checks that it is the row that it asked for."""
        require(self._hashed.HasField("layout"), "the state has no tables")
        digest, changes = sha256(b"\0", fixed(proof.salt, SALT), proof.row), Decoder(proof.changes)
        written = self._attestation and self._attestation.wrote(proof.table, proof.slot, digest, self._hashed.size, changes)
        changes.end()
        table = next((Merkle(t.rows, t.root) for t in self._hashed.layout.tables if t.name == proof.table), Merkle(0, b""))
        if written:
            require(not proof.path, "a row has two proofs")
        elif proof.slot >= table.size:
            require(not (proof.path or proof.row or any(proof.salt)), "an unused slot has a row")
        else:
            table.check_inclusion(digest, proof.slot, proof.path)
        return proof.row

    def check_fact(self, kind: int, key: str, index: int, value: bytes, place: int, path: bytes) -> None:
        facts = self._hashed.layout.facts
        Merkle(facts.rows, facts.root).check_inclusion(sha256(b"\0", u8(kind), text(key), u64(index), sized(value)), place, path)


def check_tail(trust: Trust, m: TailResponse) -> None:
    """Checks the entries and results in one message of a tail that has attachments and a state, and is not packed."""
    require(all(entry.index == index for index, entry in enumerate(m.entries, m.first)), "an entry of a tail has another index")
    entries, results = [trust.genesis.full_leaf(e) for e in m.entries], [result_leaf(e.result, stamp_of(e)) for e in m.entries]
    trust.check(Certificate.parse(m.certificate)).check_range(m.first, m.frontier, entries, join(m.proof))
    State.hashed(trust, m.state).results.check_range(m.first, m.results_frontier, results, join(m.results_proof))
