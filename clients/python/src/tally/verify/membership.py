"""Who may certify the log during one epoch."""

from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .leaves import MAX_NAME
from .wire import Decoder, ProofError, require, text, u64

SEATS = 3
SIGNATURE = 64
_KEY = 32
_MAX_ADDRESS = 255


class Seat(NamedTuple):
    name: str
    address: str
    identity: str  # the name in the holder's TLS certificate
    generation: int
    key: bytes


class Membership(NamedTuple):
    epoch: int
    seats: tuple[Seat, ...]

    @staticmethod
    def decode(encoded: bytes) -> "Membership":
        d = Decoder(encoded).version()
        membership = Membership(d.u64(), tuple(Seat(d.text(), d.text(), d.text(), d.u64(), d.raw(_KEY)) for _ in range(SEATS)))
        d.end()
        return membership.checked()

    def encode(self) -> bytes:
        seats = (text(s.name) + text(s.address) + text(s.identity) + u64(s.generation) + s.key for s in self.seats)
        return b"".join((b"\1", u64(self.epoch), *seats))

    def checked(self) -> "Membership":
        for s in self.seats:
            limits = ((s.name, MAX_NAME), (s.identity, MAX_NAME), (s.address, _MAX_ADDRESS))
            fits = all(0 < len(value.encode()) <= limit for value, limit in limits)
            require(fits and len(s.key) == _KEY and any(s.key), "a seat is incomplete")
        distinct = (self.seats, {s.name for s in self.seats}, {s.identity for s in self.seats}, {s.key for s in self.seats})
        require(all(len(values) == SEATS for values in distinct), "a membership needs three seats that share no name, identity or key")
        return self

    def check_next(self, following: "Membership") -> None:
        require(following.epoch == self.epoch + 1, "a handover skips an epoch")
        for old, new in zip(self.seats, following.seats, strict=True):
            renewed = new.name == old.name and new.generation == old.generation + 1 and new.key != old.key
            require(new == old or renewed, "a seat changes without a new key under the next generation")

    def check_signature(self, seat: int, signed: bytes, signature: bytes) -> None:
        try:
            Ed25519PublicKey.from_public_bytes(self.seats[seat].key).verify(signature, signed)
        except (IndexError, InvalidSignature) as error:
            raise ProofError("a signature is not that of its seat") from error
