"""Follows accounts at one node after another. It leaves a node that fails, lies or stands still."""

import asyncio
import itertools
import re
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing, closing
from time import monotonic, time

from ._accounts import Accounts
from ._credentials import HTTP, log
from ._dialer import Target
from ._errors import RetryableError, UnverifiedError
from ._movements import Posting
from ._node import PERMISSION_DENIED, NodeError
from ._nodes import PAUSE, Denials, Nodes, is_lie
from ._updates import Updates
from .verify.genesis import Genesis
from .verify.wire import ProofError

_MAX_PAUSE = 1
_CUT_OFF_AFTER = 2  # Even an idle log gets a new certificate five times a second.
_HOLDING_BACK_AFTER = 15
_IDLE_ENTRIES = 5  # that follow the newest state of an idle log: its checkpoint, and the seats' hashes
_LEAST_ROWS = 64  # A node sends rows 1,024 at a time. Far fewer are no progress.


def _index_of(cursor: str, genesis: Genesis) -> int:
    parts = re.fullmatch(r"([0-9a-f]{64}):([0-9]{1,18})", cursor)
    if not parts:
        raise ValueError("a cursor is a cluster id, a colon and an index")
    read_in, index = parts[1], int(parts[2])
    shared = index if read_in == genesis.cluster else genesis.inherited_from(read_in)
    if shared is None:
        raise ValueError("the cursor is of neither this cluster nor an ancestor of it")
    if index > shared:
        advice = f"void what you read from index {shared} on, and follow from {read_in}:{shared}"
        raise ValueError(f"the cursor is past what this successor has inherited; {advice}")
    return index


class Follower:
    def __init__(self, nodes: Nodes, numbers: Iterable[int], cursor: str, timeout: float) -> None:
        self._nodes, self._timeout = nodes, timeout
        self._accounts = Accounts(nodes, numbers, _index_of(cursor, nodes.trust.genesis) if cursor else 0, timeout)
        self._newest_time = 0
        self._moved_on()

    def _moved_on(self) -> None:
        self._moved = monotonic()
        self._problems: dict[Target, Exception] = {}
        self._denials = Denials()

    async def postings(self) -> AsyncGenerator[Posting, None]:
        """It ends once all nodes have lied, or all have failed and the timeout has passed with no progress."""
        denied = False  # A learner's refusal proves nothing, so the voters are asked next.
        self._moved_on()
        for turn in itertools.count():
            self._nodes.check_usable()
            targets = self._nodes.voters() if denied else self._nodes.readers()
            target = targets[turn % len(targets)]
            try:
                async with aclosing(self._follow(target)) as postings:
                    async for posting in postings:
                        yield posting
                        self._moved_on()  # The time that the caller took is no node's fault.
            except (OSError, ProofError) as error:
                self._problems[target] = error
                self._nodes.held_up_by([target])
                if is_lie(error):
                    log.warning("an update of %s failed verification: %s", target.address, error)
                elif isinstance(error, NodeError) and error.code == PERMISSION_DENIED:
                    self._denials.hear(target, error)
                    if not denied:
                        denied = True
                        continue
            self._check_patience(targets)
            await asyncio.sleep(min(PAUSE + monotonic() - self._moved, _MAX_PAUSE))

    def _check_patience(self, targets: list[Target]) -> None:
        lies = [is_lie(error) for error in self._problems.values()]
        if set(targets) <= self._problems.keys() and (all(lies) or monotonic() - self._moved > self._timeout):
            why = "; ".join(f"{target.address}: {error!r}" for target, error in self._problems.items())
            raise UnverifiedError(f"no update verifies: {why}") if any(lies) else RetryableError(f"no node moves on: {why}")

    async def _follow(self, target: Target) -> AsyncGenerator[Posting, None]:
        accounts, request = self._accounts, self._accounts.request()
        with closing(await self._nodes.dialer.dial(target, HTTP)) as frames:
            await self._nodes.dialer.start_stream(frames, "LedgerService/Follow", request.SerializeToString())
            updates, log_time = Updates(self._nodes.node(target), frames, request.min_index), 0
            current = ticked = monotonic()  # Up to the first, the node is known to have held nothing back.
            while True:
                self._nodes.check_usable()
                tail, update = await updates.next()
                before, further = accounts.proved(), False
                if update:
                    waiting = accounts.waiting_at(before)
                    async for posting in accounts.take(update, updates):
                        yield posting
                        current = monotonic()
                    further = accounts.waiting_at(before) <= max(0, waiting - _LEAST_ROWS)
                if further or tail.time > log_time:
                    log_time, ticked = max(log_time, tail.time), monotonic()
                if further or (log_time > self._newest_time and tail.log.size <= before + _IDLE_ENTRIES):
                    self._newest_time = max(self._newest_time, log_time)
                    self._moved_on()
                    # A certificate proves the log idle only until its own time. A wrong clock here costs only a change of node.
                    current = max(current, monotonic() - (0 if further else max(0, time() - log_time / 1000)))
                if monotonic() - ticked > _CUT_OFF_AFTER:
                    raise ConnectionError("its log stands still")
                if monotonic() - current > _HOLDING_BACK_AFTER:
                    raise ConnectionError("it holds entries back")
