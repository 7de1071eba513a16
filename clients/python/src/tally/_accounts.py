"""Turns updates into postings, with no gap and no repeat.

An update proves each account either by its owner's chain, which brings the movements too, or by its row.
What a row shows to have moved is read from the account's history.
"""

import heapq
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass

from ._history import MAX_PAGE, history
from ._movements import Movement, Posting, movement
from ._nodes import Nodes
from ._payment import whole
from ._updates import Link, Update, Updates
from .v1.follow_pb2 import FollowRequest
from .v1.proof_pb2 import Line

_MAX_FOLLOWED, _BACKLOG_IN_MEMORY = 100_000, 100_000

_Backlog = list[tuple[int, int, Movement, AsyncIterator[Movement]]]  # a heap of each history's oldest movement, by index and account


@dataclass(slots=True)
class _Account:
    """What is proved of one account."""

    through: int = 0  # the size of the state at which it stood so
    owner: str | None = None  # if it is open
    last: int = 0
    linked: bool = False  # The present update's links are all its movements that are yet to be given.


async def _refill(past: _Backlog, rest: AsyncIterator[Movement], until: int) -> None:
    oldest = await anext(rest, None)
    if oldest and oldest.index < until:
        heapq.heappush(past, (oldest.index, oldest.account, oldest, rest))


class Accounts:
    def __init__(self, nodes: Nodes, numbers: Iterable[int], start: int, timeout: float) -> None:
        self._nodes, self._timeout = nodes, timeout
        self._reads_all = bool(nodes.dialer.credentials.identity.roles & {"reader", "voter", "learner"})
        self._numbers = sorted({whole("an account", number) for number in numbers})
        if not 0 < len(self._numbers) <= _MAX_FOLLOWED:
            raise ValueError(f"follow 1 to 100,000 accounts, not {len(self._numbers)}")
        self._accounts = {number: _Account() for number in self._numbers}
        self._next = start  # All entries before it have been given.

    def request(self) -> FollowRequest:
        return FollowRequest(accounts=self._numbers, attachments=True, min_index=max(a.through for a in self._accounts.values()))

    def proved(self) -> int:
        """The index up to which every account is proved."""
        return min(a.through for a in self._accounts.values())

    def waiting_at(self, index: int) -> int:
        """How many accounts are proved no further than an index."""
        return sum(a.through <= index for a in self._accounts.values())

    def _touched_by(self, line: Line) -> list[int]:
        return self._numbers[bisect_left(self._numbers, line.account) : bisect_right(self._numbers, line.account + line.more)]

    def _learn(self, update: Update) -> None:
        for a in self._accounts.values():
            chained = a.through == update.before and a.owner in update.chained
            a.linked = chained and self._next >= update.before
            if chained:
                a.through = update.size
        for link in update.links:
            for line in link.lines:
                for number in self._touched_by(line):
                    self._accounts[number].last = link.index
        for number, row in update.accounts.items():
            a = self._accounts.get(number, _Account())
            a.through = update.size
            a.owner, a.last = (row.owner, row.last_index) if row else (None, 0)

    async def take(self, update: Update, source: Updates) -> AsyncIterator[Posting]:
        """Yields all that an update completes, and reads its entries."""
        self._learn(update)
        until, links = self.proved(), deque(update.links)
        past = await self._open_backlog(until)
        while links or past:
            index = links[0].index if not past or (links and links[0].index < past[0][0]) else past[0][0]
            movements = await self._linked(links, index, source)
            while past and past[0][0] == index:
                _, _, oldest, rest = heapq.heappop(past)
                movements.append(oldest)
                await _refill(past, rest, until)
            if movements and self._next <= index < until:
                self._next = index + 1
                yield Posting(index, tuple(sorted(movements, key=lambda m: m.account)), f"{self._nodes.trust.genesis.cluster}:{index + 1}")
        self._next = max(self._next, until)

    async def _open_backlog(self, until: int) -> _Backlog:
        past: _Backlog = []
        moved = {n: a.last for n, a in self._accounts.items() if self._next < until and a.owner and not a.linked and a.last >= self._next}
        for number, last in moved.items():
            page_size = min(MAX_PAGE, _BACKLOG_IN_MEMORY // len(moved))
            await _refill(past, history(self._nodes, self._nodes.readers, self._timeout, number, self._next, last, page_size), until)
        return past

    async def _linked(self, links: deque[Link], index: int, source: Updates) -> list[Movement]:
        """Takes one entry's links and returns their movements. It reads that entry if the node owes it."""
        movements, entry = [], None
        while links and links[0].index == index:
            link = links.popleft()
            hidden = link.hides_entry(self._reads_all)
            for line in link.lines:
                for number in self._touched_by(line):
                    if not hidden and entry is None:
                        entry = await source.entry_of(link)
                    if self._accounts[number].linked:
                        movements.append(movement(number, index, link.time_ms, line, None if hidden else entry))
        return movements
