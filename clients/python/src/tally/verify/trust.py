"""What is known of one cluster: its genesis, and each change of membership since."""

from functools import lru_cache
from typing import NamedTuple

from ..v1.common_pb2 import KIND_BARRIER, KIND_MEMBERSHIP, Entry
from ..v1.log_pb2 import BarrierResponse
from .certificate import CERTIFICATE_SIZE, Certificate, Tail
from .genesis import Era, Genesis
from .leaves import entry_leaf, leaf
from .membership import Membership
from .merkle import Merkle, climb, join
from .wire import HASH, SALT, Decoder, ProofError, RetiredError, require, sha256

_check_signatures = lru_cache(maxsize=256)(Certificate.check_signatures)


class Handover(NamedTuple):
    certificate: Certificate
    membership: Membership
    path: bytes


class Trust:
    """Once it has met two histories that were both signed, every check fails."""

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.handovers: list[Handover] = []
        self.longest: Tail | None = None  # that has been seen certified
        self.conflict = ""
        self._eras = list(genesis.eras)
        self._boundary = genesis.base

    @property
    def membership(self) -> Membership:
        return self._eras[-1].membership

    def era(self, epoch: int) -> Era:
        require(not self.conflict, self.conflict)
        require(epoch < len(self._eras), "no handover leads to the epoch that signed")
        return self._eras[epoch]

    def seated(self, name: str, index: int) -> bool:
        """Whether a seat of the era that certified an index has a name. A successor may name its seats anew."""
        era = next(era for era in reversed(self._eras) if era.start <= index)
        return any(seat.name == name for seat in era.membership.seats)

    def has_left(self, address: str) -> bool:
        """Whether a voter has had an address, and none has it now."""
        had = [any(seat.address == address for seat in era.membership.seats) for era in self._eras]
        return any(had) and not had[-1]

    def require_newest(self, epoch: int) -> None:
        if epoch != self.membership.epoch:
            raise RetiredError(f"the membership of epoch {epoch} has retired")

    def advance(self, encoded: bytes) -> None:
        """Follows one change of membership. It passes over one that it knows."""
        d = Decoder(encoded)
        certificate, membership = Certificate.decode(d.raw(CERTIFICATE_SIZE)), Membership.decode(d.sized())
        path = d.raw(HASH * d.u32())
        d.end()
        self.follow(Handover(certificate, membership, path))

    def follow(self, handover: Handover) -> None:
        """Is advance for a handover that has been decoded."""
        certificate, membership, path = handover
        era = Era(certificate.tail.cluster, certificate.tail.log.size, membership)
        if membership.epoch < len(self._eras):
            require(self.era(membership.epoch) == era, "a handover differs from the known one")
            return
        self.membership.check_next(membership)
        log = self.check(certificate)
        require(era.start > self._eras[-1].start, "a handover's entry lies before its epoch")
        log.check_inclusion(leaf(bytes(16), KIND_MEMBERSHIP, "", membership.encode()), era.start - 1, path)
        if self.longest and self.longest.log.size > era.start:
            self._convict(log, self.longest.log)
        self._eras.append(era)
        self.handovers.append(handover)
        self._boundary = certificate.tail

    def check(self, certificate: Certificate) -> Merkle:
        """Accepts a certificate of the newest membership, or the one that handed over to it, and returns its log."""
        tail = certificate.tail
        era = self.era(tail.epoch)
        require(tail.cluster == era.cluster, "a certificate is of another cluster")
        _check_signatures(certificate, era.membership)
        if tail != self._boundary:
            self.require_newest(tail.epoch)
            require(tail.log.size >= era.start, "a certificate's size lies before its epoch")
        self._see(tail)
        return tail.log

    def _see(self, tail: Tail) -> None:
        longest = self.longest or tail
        growth = tail.log.size - longest.log.size
        shrinks = tail.epoch == longest.epoch and growth * (tail.time - longest.time) < 0
        if shrinks or (growth == 0 and tail.log != longest.log):
            self._convict(tail.log, longest.log)
        if growth >= 0:
            self.longest = tail

    def _convict(self, one: Merkle, other: Merkle) -> None:
        self.conflict = f"the voters' keys have signed two histories, of {one.size} and {other.size} entries; tell the operator"
        raise ProofError(self.conflict)

    def check_extension(self, seen: Merkle, root: bytes, path: bytes, later: Certificate) -> None:
        """Compares a log that was seen certified with the root that a later certificate is proved to have at that size."""
        log = self.check(later)
        log.check_prefix(Merkle(seen.size, root), path)
        if root != seen.root:
            self._convict(seen, log)

    def check_entry(self, entry: Entry, certificate: Certificate) -> None:
        self.check(certificate).check_inclusion(entry_leaf(entry), entry.index, join(entry.proof))

    def check_barrier(self, challenge: bytes, answer: BarrierResponse) -> int:
        """Returns a size that the log reached only after the challenge was chosen."""
        entry = answer.entry
        self.check_entry(entry, Certificate.parse(answer.certificate))
        nonce = climb(sha256(b"\0", challenge), answer.place, answer.leaves, join(answer.path))[:SALT]
        found = any(entry.command.startswith(nonce, at) for at in range(0, len(entry.command), SALT))
        require(entry.kind == KIND_BARRIER and found, "the barrier does not depend on the challenge")
        return entry.index + 1
