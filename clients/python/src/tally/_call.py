import asyncio
import os
import re
import time
from collections import OrderedDict

from ._errors import RetryableError, TallyError, UnknownOutcomeError
from ._receipt import Receipt, SavedEntry
from .v1.common_pb2 import KIND_COMMAND
from .v1.submit_pb2 import Command
from .verify.leaves import MAX_PAYLOAD, digest_of, leaf, parse_id
from .verify.membership import SEATS

Queue = OrderedDict["Call", float]  # with the time at which each call joined it


def _new_id() -> bytes:
    """Makes a UUID of version 7."""
    random = int.from_bytes(os.urandom(10)) & 0x0FFF_3FFF_FFFF_FFFF_FFFF | 0x7000_8000_0000_0000_0000
    return (time.time_ns() // 1_000_000 << 80 | random).to_bytes(16)


def _given_id(id: str) -> bytes:
    if not re.fullmatch(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}", id, re.IGNORECASE):
        raise ValueError("the id must be a UUID of version 7")
    return parse_id(id)


class Call:
    """One payment on its way. It keeps its id at every voter, so it is logged at most once."""

    __slots__ = ("copied", "future", "leaf", "message", "place", "refusers", "result", "saved", "sent", "size")

    def __init__(self, command: bytes, memo: bytes, submitter: str, id: str | None) -> None:
        self.size = len(command) + len(memo)
        if self.size > MAX_PAYLOAD:
            raise ValueError("a payment with its memo may have at most 1 MiB")
        self.sent = id is not None  # An earlier call may have sent it.
        self.copied = False  # This one has sent it more than once.
        raw = _new_id() if id is None else _given_id(id)
        self.leaf, h = leaf(raw, KIND_COMMAND, submitter, command, digest_of(memo)), raw.hex()
        id = f"{h[:8]}-{h[8:12]}-{h[12:16]}-{h[16:20]}-{h[20:]}"
        self.message = Command(id=id, data=command, attachment=memo, checksum=int.from_bytes(self.leaf[:8]), confirm=True)
        self.future: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        self.place: Queue | None = None
        self.refusers: frozenset[str] = frozenset()  # the voters that do not take its id
        self.saved: SavedEntry | None = None
        self.result = b""  # one voter's word

    def move_to(self, queue: Queue | None, now: float = 0) -> None:
        if self.place is not None:
            del self.place[self]
        self.place = queue
        if queue is not None:
            queue[self] = now

    def note_refuser(self, voter: str) -> bool:
        """Returns whether all voters in reach have refused its id. It is given up only once all three have, since any may hold it."""
        again, self.refusers = voter in self.refusers, self.refusers | {voter}
        return again or len(self.refusers) >= SEATS

    def failure(self, why: str) -> TallyError:
        """The error with which it ends when it gets no proved result. Only a payment that never left is known not to be booked."""
        if not self.sent:
            return RetryableError(f"the payment was not sent: {why}")
        id = None if len(self.refusers) >= SEATS else self.message.id
        if self.saved:
            return UnknownOutcomeError(f"entry {self.saved.position} is saved, but no two voters have confirmed its result: {why}", id)
        return UnknownOutcomeError(f"the payment may be booked: {why}", id)
