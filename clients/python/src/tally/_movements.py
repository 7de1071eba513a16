"""Describes proved lines, from the bytes of the commands that made them."""

from dataclasses import dataclass
from datetime import datetime

from ._commands import APPROVE, HOLD, LEGS, OPEN, OPEN_TO_BE_INVITED, POST, POST_OF_PLACER, RETURN, RUN_LINE, VOID, VOID_OF_PLACER
from ._payment import EPOCH, IN_ASSETS, MILLISECOND, REFERENCED, RETRY, TRANSFER
from .v1.common_pb2 import Entry
from .v1.proof_pb2 import Line
from .verify.wire import Decoder

_OPENS = (OPEN, OPEN_TO_BE_INVITED)
_ENDS_OF_HOLDS = (POST, VOID, POST_OF_PLACER, VOID_OF_PLACER)
_LINE_HEADS = {16: 44, RUN_LINE: 16}  # the bytes before the command, in a file's line and in a run's
_HOLD_ACCOUNTS_IN_RESULT = 18


@dataclass(frozen=True, slots=True)
class Movement:
    """What one entry did to one account. The balance and the held amount are those after it."""

    account: int
    index: int
    time: datetime
    change: int
    balance: int
    held: int
    hidden: bool = True  # It is another owner's legs, or the expiry of holds, and the later fields are empty.
    submitter: str = ""
    reference: str = ""
    counterparty: int | None = None  # the account on the other side, if there is just one
    attachment: bytes = b""
    requester: str = ""  # the owner whose command this is, if the submitter has only approved it

    @property
    def memo(self) -> str:
        return self.attachment.decode(errors="replace")


@dataclass(frozen=True, slots=True)
class Posting:
    """What one entry did to the accounts that are followed."""

    index: int
    movements: tuple[Movement, ...]  # in the order of their accounts
    cursor: str  # Where to resume after this entry. Store it in the transaction that stores the movements.


def movement(account: int, index: int, time_ms: int, line: Line, entry: Entry | None) -> Movement:
    """The entry is None if it is hidden."""
    proved = account, index, EPOCH + time_ms * MILLISECOND, line.change, line.balance, line.held
    if entry is None:
        return Movement(*proved)
    d = Decoder(entry.command, 1)
    operation, reference, requester = d.u8(), "", ""
    if operation == APPROVE:
        requester, operation = d.skip(8).text(), REFERENCED
    if operation in _LINE_HEADS:
        operation = d.skip(_LINE_HEADS[operation]).u8()
    if operation in (REFERENCED, RETRY):
        reference, operation = d.skip(8 if operation == RETRY else 0).text(), d.skip(8).u8()
    if operation == IN_ASSETS:
        operation = d.u8()
    counterparty = _counterparty(account, operation, d, entry.result)
    return Movement(*proved, False, entry.submitter, reference, counterparty, entry.attachment, requester)


def _counterparty(account: int, operation: int, d: Decoder, result: bytes) -> int | None:
    if operation in _OPENS:
        first, count, source, amount = d.u64(), d.u32(), d.skip(1).u64(), d.i64()
        if amount == 0 or (account == source and count > 1):
            return None
        return first if account == source else source
    if operation == RETURN:  # The payment's submitter and reference come before its accounts.
        d.skip(d.u32()).skip(d.u32() + 8)
    if operation in (TRANSFER, HOLD, RETURN):
        return d.u64() ^ d.u64() ^ account
    if operation == LEGS:
        legs = [(d.u64(), d.u64(), d.skip(8).sized()) for _ in range(d.u32())]
        others = {source ^ target ^ account for source, target, _ in legs if account in (source, target)}
        return others.pop() if len(others) == 1 else None
    if operation in _ENDS_OF_HOLDS and (both := Decoder(result, _HOLD_ACCOUNTS_IN_RESULT).u64()):
        return both ^ account
    return None
