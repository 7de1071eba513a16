"""Chooses the nodes that a read goes to, and turns to the next when one fails, lies or is slow."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from time import monotonic
from typing import Generic, TypeVar

from ._branch_key import BranchKey
from ._credentials import log
from ._dialer import Dialer, Target
from ._errors import RefusedError, RetryableError, UnverifiedError
from ._node import OUT_OF_RANGE, PERMISSION_DENIED, UNAVAILABLE, Node, NodeError
from ._settings import Settings
from .v1.ledger_pb2 import CheckBranchRequest, CheckBranchResponse
from .verify.trust import Trust
from .verify.wire import ProofError, RetiredError

T = TypeVar("T")
Question = Callable[[Node], Awaitable[T]]  # One node's part in a read. It returns only what it has verified.

PAUSE = 0.1
_HEDGE, _HELD_UP_AFTER, _KEY_PATIENCE = 0.25, 1, 2


def is_lie(error: Exception) -> bool:
    return isinstance(error, ProofError) and not isinstance(error, RetiredError)


class Denials:
    """No proof covers a denial, so it takes the word of two voters."""

    def __init__(self) -> None:
        self._voters: set[str] = set()

    def hear(self, target: Target, error: Exception) -> None:
        self._voters |= {target.voter} - {""}
        if len(self._voters) > 1:
            raise RefusedError("denied", str(error)) from None


class Nodes:
    def __init__(self, settings: Settings) -> None:
        self.trust = Trust(settings.genesis)
        self.dialer = Dialer(settings, self.trust, lambda: [target.address for target in self.everybody()])
        self.lost = False  # A read is held up by voters, which may have retired.
        self._known: dict[Target, Node] = {}
        self._favourite = Target("")
        self._closed = False

    def node(self, target: Target) -> Node:
        if target not in self._known:
            self._known[target] = Node(target, self.dialer, self.trust, BranchKey(self._is_own_key))
        return self._known[target]

    async def _is_own_key(self, certificate: bytes) -> bool:
        async def question(node: Node) -> bool:
            return (await node.call("LedgerService/CheckBranch", CheckBranchRequest(certificate=certificate), CheckBranchResponse)).valid

        return await self.ask_two_voters(_KEY_PATIENCE, question)

    def branches_first(self) -> list[Target]:
        return [Target(address, branch=True) for address in self.dialer.settings.branches] + self.readers()

    def voters(self) -> list[Target]:
        return [Target(seat.address, seat.identity) for seat in self.trust.membership.seats]

    def readers(self) -> list[Target]:
        """The learners of the connection file, or else the voters. Those join the list if it names one that has retired."""
        learners = self.dialer.settings.learners
        return [Target(address) for address in learners] if learners and not any(map(self.trust.has_left, learners)) else self.everybody()

    def everybody(self) -> list[Target]:
        targets = {voter.address: voter for voter in self.voters()}
        for address in self.dialer.settings.voters + self.dialer.settings.learners:
            targets.setdefault(address, Target(address))
        return list(targets.values())

    def held_up_by(self, targets: Iterable[Target]) -> None:
        self.lost |= not {target.address for target in targets}.isdisjoint(voter.address for voter in self.voters())

    def move_on(self) -> None:
        """Has the next read start at another node than the one that answered last."""
        readers = self._in_turn(self.readers())
        self._favourite = readers[1 % len(readers)]

    def _in_turn(self, targets: list[Target]) -> list[Target]:
        first = targets.index(self._favourite) if self._favourite in targets else 0
        return sorted(targets[first:] + targets[:first], key=lambda target: not target.branch)

    def check_usable(self) -> None:
        if self.trust.conflict:
            raise UnverifiedError(self.trust.conflict)
        if self._closed:
            self.close()  # A read that was under way may have dialled since.
            raise RetryableError("the client is closed")

    async def ask(self, targets: list[Target], timeout: float, question: Question[T]) -> T:
        """Returns the first answer that verifies."""
        race = _Race(self, question)
        race.enter(self._in_turn(targets))
        try:
            self._favourite, answer = await race.run(monotonic() + timeout)
            return answer
        finally:
            race.abandon()

    async def ask_two_voters(self, timeout: float, question: Question[T]) -> T:
        """Returns an answer that no proof covers, once two voters have given it."""
        said: dict[Target, T] = {}

        async def seconded(node: Node) -> T:
            answer = said[node.target] = await question(node)
            if list(said.values()).count(answer) < 2:
                raise ConnectionError("no second voter has given the same answer")
            return answer

        return await self.ask(self.voters(), timeout, seconded)

    def close(self) -> None:
        self._closed = True
        self.dialer.keys.close()
        for node in self._known.values():
            node.hang_up()


class _Race(Generic[T]):
    """One read. A node that has failed gets another turn after a pause, and one that has lied or refused gets none."""

    def __init__(self, nodes: Nodes, question: Question[T]) -> None:
        self._nodes, self._question = nodes, question
        self._running: dict[asyncio.Future[T], Target] = {}
        self._waiting: deque[tuple[float, Target]] = deque()
        self._problems: dict[Target, str] = {}
        self._began, self._epoch = monotonic(), nodes.trust.membership.epoch
        self._denials = Denials()
        self._lied = False

    def enter(self, targets: Iterable[Target]) -> None:
        for target in targets:
            if target not in self._problems:
                self._problems[target] = "no answer"
                self._waiting.append((0, target))

    async def run(self, deadline: float) -> tuple[Target, T]:
        hedge = 0.0
        while (now := monotonic()) < deadline and (self._waiting or self._running):
            self._nodes.check_usable()
            self._follow_seats(now)
            next_turn = max(hedge, self._waiting[0][0]) if self._waiting else now + _HEDGE
            if next_turn <= now:
                _, target = self._waiting.popleft()
                self._running[asyncio.ensure_future(self._question(self._nodes.node(target)))] = target
                hedge = now + _HEDGE
            elif self._running:
                ended, _ = await asyncio.wait(self._running, timeout=min(next_turn, deadline) - now, return_when=asyncio.FIRST_COMPLETED)
                for attempt in ended:
                    target = self._running.pop(attempt)
                    try:
                        return target, attempt.result()
                    except (OSError, ProofError) as error:
                        self._failed(target, error)
                        hedge = 0
            else:
                await asyncio.sleep(min(next_turn, deadline) - now)
        self._nodes.check_usable()
        why = "; ".join(f"{target.address}: {problem}" for target, problem in self._problems.items())
        raise UnverifiedError(f"no answer verifies: {why}") if self._lied else RetryableError(f"no node could answer: {why}")

    def _follow_seats(self, now: float) -> None:
        """Turns to the present voters, if it has asked any that have retired."""
        trust = self._nodes.trust
        if now - self._began > _HELD_UP_AFTER:
            self._nodes.held_up_by(self._problems)
        if self._epoch != trust.membership.epoch and any(target.voter or trust.has_left(target.address) for target in self._problems):
            self._epoch = trust.membership.epoch
            self.enter(self._nodes.voters())

    def _failed(self, target: Target, error: Exception) -> None:
        self._problems[target] = str(error) or repr(error)
        code = error.code if isinstance(error, NodeError) else 0
        if not target.voter and (code == UNAVAILABLE or isinstance(error, ProofError)):
            self._nodes.node(target).try_another_connection()
        if code == PERMISSION_DENIED:
            self._denials.hear(target, error)
        if code in (PERMISSION_DENIED, OUT_OF_RANGE):
            self.enter(self._nodes.voters())  # Only they can deny a read, and one may have what this node has pruned.
        elif is_lie(error):
            log.warning("an answer of %s failed verification: %s", target.address, error)
            self._lied = True
        else:
            self._waiting.append((monotonic() + PAUSE, target))

    def abandon(self) -> None:
        for attempt in self._running:
            if not attempt.cancel() and not attempt.cancelled():
                attempt.exception()  # or asyncio would report it as overlooked
