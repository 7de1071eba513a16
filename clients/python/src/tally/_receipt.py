import json
from dataclasses import dataclass, field
from typing import NamedTuple

from ._errors import RefusedError, UnknownOutcomeError, WaitingError
from ._payment import REFERENCED, RETRY
from .v1.common_pb2 import KIND_COMMAND
from .v1.submit_pb2 import Command
from .verify.certificate import Certificate
from .verify.trust import Trust
from .verify.wire import HASH, to_base64

_CODES = ["ok", "malformed", "invalid", "denied", "no_account", "exists", "overdraft", "overflow", "full", "duplicate"]
_CODES += ["reference_reused", "too_old", "wrong_asset", "wrong_payee", "frozen", "closed", "reserved", "no_hold", "over_limit"]
_CODES += ["no_payment", "not_empty", "out_of_turn", "overlap", "batch_changed", "displaced", "no_batch", "unknown_owner"]
_CODES += ["waiting", "needs_approval", "not_waiting", "wrong_cycle"]


class SavedEntry(NamedTuple):
    """A command with the checked proof that it is in the log."""

    trust: Trust
    submitter: str
    command: Command
    position: int
    path: bytes
    certificate: Certificate


def _hashes(path: bytes) -> list[bytes]:
    return [path[at : at + HASH] for at in range(0, len(path), HASH)]


@dataclass(frozen=True, slots=True)
class Receipt:
    """The checked proof that a payment is in the log. Two voters have signed its result."""

    index: int  # of the entry that booked or refused the payment; for a duplicate, that of the first booking
    duplicate: bool  # An earlier call had booked the payment, so this one moved nothing.
    _entry: SavedEntry = field(repr=False, compare=False)
    _result: bytes = field(repr=False)

    @property
    def id(self) -> str:
        """The id under which this call sent the payment."""
        return self._entry.command.id

    def to_json(self) -> str:
        """Gives a file with which `tally verify` shows anybody that this call's entry is in the log."""
        trust, submitter, command, index, path, certificate = self._entry
        entry = {"index": index, "id": command.id, "kind": KIND_COMMAND, "submitter": submitter, "command": command.data}
        entry |= {"result": self._result, "proof": _hashes(path)}
        if command.attachment:
            entry["attachment"] = command.attachment
        handovers = [
            {"membership": {"epoch": m.epoch, "seats": [s._asdict() for s in m.seats]}, "certificate": c.note(), "proof": _hashes(p)}
            for c, m, p in trust.handovers
            if m.epoch <= certificate.tail.epoch
        ]
        pages = [{"certificate": certificate.note(), "entries": [entry]}]
        return json.dumps({"version": 1, "cluster": trust.genesis.cluster, "handovers": handovers, "pages": pages}, default=to_base64)


def conclude(entry: SavedEntry, result: bytes) -> Receipt:
    """Turns a proved result into what the caller gets."""
    if result[1] >= len(_CODES):
        raise UnknownOutcomeError(f"entry {entry.position} is saved, but its code is new to this client", entry.command.id)
    code, first = _CODES[result[1]], int.from_bytes(result[2:10])
    if code == "duplicate":
        return Receipt(first, True, entry, result)
    if code == "too_old":
        message = "too_old: the ledger has forgotten references of that date; look for it in the account's movements"
        raise UnknownOutcomeError(message, entry.command.id)
    receipt = Receipt(entry.position, False, entry, result)
    if code == "waiting":
        raise WaitingError(first)
    if code == "reference_reused":
        raise RefusedError(code, f"entry {first} booked something else under this reference", receipt)
    if code != "ok":
        why = "this try does not name the last refusal of its reference" if code == "displaced" else "the ledger refused the command"
        if leg := int.from_bytes(result[10:14]):
            why += f" at leg {leg}"
        if entry.command.data[1] in (REFERENCED, RETRY):  # No other command takes after, and a refused approval ends no wait.
            why += f"; to try its reference again, send it with after={entry.position}"
        raise RefusedError(code, why, receipt)
    return receipt
