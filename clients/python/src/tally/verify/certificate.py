"""The state of the log after one decision, signed by two seats."""

import re
import unicodedata
from typing import NamedTuple

from .membership import SEATS, SIGNATURE, Membership
from .merkle import Merkle
from .wire import HASH, Decoder, ProofError, from_base64, i64, require, sha256, to_base64, u64

CERTIFICATE_SIZE = 283
_KEY_ID = 4
_MAX_SIGNATURES = 100
_SIGNERS = ("seat-1", "seat-2", "seat-3")
_TEXT = re.compile(
    r"tally/v1/([0-9a-f]{64})\n(\d+)\n(\S{43}=)\nepoch (\d+)\nterm (\d+)\nslot (\d+)\nchain (\S{43}=)\ntime (-?\d+)\nforgotten (-?\d+)\n\n"
)


class Tail(NamedTuple):
    """What the seats sign. Times are Unix milliseconds."""

    cluster: bytes
    epoch: int
    term: int
    slot: int
    chain: bytes
    time: int
    forgotten: int
    log: Merkle

    def text(self) -> str:
        return (
            f"tally/v1/{self.cluster.hex()}\n{self.log.size}\n{to_base64(self.log.root)}\nepoch {self.epoch}\nterm {self.term}\n"
            f"slot {self.slot}\nchain {to_base64(self.chain)}\ntime {self.time}\nforgotten {self.forgotten}\n"
        )

    def encode(self) -> bytes:
        decision = u64(self.epoch) + u64(self.term) + u64(self.slot) + self.chain
        return self.cluster + decision + i64(self.time) + i64(self.forgotten) + u64(self.log.size) + self.log.root


class Signature(NamedTuple):
    seat: int
    key_id: bytes
    value: bytes

    @staticmethod
    def read(seat: int, d: Decoder) -> "Signature":
        require(seat < SEATS, "a certificate names a seat that does not exist")
        return Signature(seat, d.raw(_KEY_ID), d.raw(SIGNATURE))


def _parse_signatures(text: str) -> list[Signature]:
    *lines, rest = text.split("\n")
    require(not rest and len(lines) <= _MAX_SIGNATURES, "a certificate's signature lines are unfinished or too many")
    by_seat: dict[str, Signature] = {}
    for line in lines:
        dash, name, encoded = line.split(" ")
        blob, plain = from_base64(encoded), all(c != "+" and not unicodedata.category(c).startswith(("Z", "Cc")) for c in name)
        require(dash == "—" and name and plain and len(blob) > _KEY_ID, "a signature line is malformed")
        if name in _SIGNERS and len(blob) == _KEY_ID + SIGNATURE:
            by_seat.setdefault(name, Signature.read(_SIGNERS.index(name), Decoder(blob)))
    require(len(by_seat) >= 2, "a certificate lacks the signatures of two seats")
    return list(by_seat.values())


class Certificate(NamedTuple):
    """It proves nothing until a Trust has checked it."""

    tail: Tail
    first: Signature
    second: Signature

    @staticmethod
    def decode(encoded: bytes) -> "Certificate":
        d = Decoder(encoded).version()
        tail = Tail(d.raw(HASH), d.u64(), d.u64(), d.u64(), d.raw(HASH), d.i64(), d.i64(), Merkle(d.u64(), d.raw(HASH)))
        certificate = Certificate(tail, Signature.read(d.u8(), d), Signature.read(d.u8(), d))
        d.end()
        return certificate

    @staticmethod
    def parse(note: str) -> "Certificate":
        """Reads a signed note, and passes over the signatures of others than the seats."""
        m = _TEXT.match(note)
        if not m:
            raise ProofError("a certificate is not a tally/v1 checkpoint")
        try:
            log = Merkle(int(m[2]), from_base64(m[3]))
            tail = Tail(bytes.fromhex(m[1]), int(m[4]), int(m[5]), int(m[6]), from_base64(m[7]), int(m[8]), int(m[9]), log)
            require(note.startswith(tail.text()), "a certificate spells a number in another way")
            return Certificate(tail, *_parse_signatures(note[m.end() :])[:2])
        except ValueError as error:
            raise ProofError(f"a certificate is malformed: {error}") from error

    def check_signatures(self, membership: Membership) -> None:
        require(self.first.seat != self.second.seat, "one seat signed twice")
        signed = self.tail.text().encode()
        for seat, key_id, value in (self.first, self.second):
            membership.check_signature(seat, signed, value)
            require(
                sha256(_SIGNERS[seat].encode(), b"\n\1", membership.seats[seat].key)[:_KEY_ID] == key_id, "a signature names another key"
            )

    def note(self) -> str:
        lines = (f"— {_SIGNERS[s.seat]} {to_base64(s.key_id + s.value)}\n" for s in (self.first, self.second))
        return self.tail.text() + "\n" + "".join(lines)
