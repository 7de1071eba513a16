import asyncio
from collections.abc import Awaitable, Callable
from time import monotonic

from ._errors import TallyError

_VERDICT_LASTS = 30


class BranchKey:
    """A branch sends no proofs, so its word counts only while two voters say that its key is a valid one of the reader's owner."""

    def __init__(self, ask_voters: Callable[[bytes], Awaitable[bool]]) -> None:
        self._ask_voters = ask_voters
        self._certificate, self._due = b"", 0.0
        self._verdict: asyncio.Task[bool | None] | None = None

    async def check(self, certificate: bytes) -> None:
        if self._verdict is None or certificate != self._certificate or monotonic() > self._due:
            before = self._verdict if certificate == self._certificate else None
            self._certificate, self._due = certificate, monotonic() + _VERDICT_LASTS
            self._verdict = asyncio.create_task(self._ask(certificate, before))
        valid = await asyncio.shield(self._verdict)  # A node may answer the read first, and the next read needs the verdict too.
        if valid is None:
            self._due = 0
            raise ConnectionError("no two voters are in reach to judge its key; to read from a branch that is cut off, use its credential")
        if not valid:
            raise ConnectionError("its key is not a valid one of this credential's owner")

    async def _ask(self, certificate: bytes, before: "asyncio.Task[bool | None] | None") -> bool | None:
        """While the voters are out of reach, their last verdict stands."""
        try:
            return await self._ask_voters(certificate)
        except TallyError:
            return await before if before else None
