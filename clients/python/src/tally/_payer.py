"""Runs the tasks that payments need."""

import asyncio
import random
from collections.abc import Coroutine
from functools import partial
from time import monotonic

from . import _reads
from ._call import Call
from ._credentials import SUBMIT, log
from ._errors import TallyError
from ._nodes import Nodes
from ._router import Router
from ._voter_stream import VoterStream
from .verify.membership import SEATS
from .verify.wire import ProofError

_TICK, _MIN_REDIAL, _MAX_REDIAL = 0.02, 0.05, 1
_RESULT_READERS = 32


def payment_tasks(nodes: Nodes, router: Router, timeout: float) -> list[Coroutine[None, None, None]]:
    overdue: asyncio.Queue[Call] = asyncio.Queue()
    connections = [_keep_connected(nodes, router, seat) for seat in range(SEATS)]
    readers = [_read_results(nodes, router, overdue, timeout) for _ in range(_RESULT_READERS)]
    return [*connections, _keep_time(nodes, router, overdue), *readers]


async def _keep_connected(nodes: Nodes, router: Router, seat: int) -> None:
    pause = _MIN_REDIAL
    while True:
        voter, began = nodes.voters()[seat], monotonic()
        try:
            frames = await nodes.dialer.dial(voter, SUBMIT)
            await VoterStream(voter, frames, router, nodes.trust, nodes.dialer.credentials.identity.name).run()
        except (OSError, ProofError) as error:
            router.problems[voter.address] = str(error) or repr(error)
            if isinstance(error, ProofError):
                log.warning("leaving the voter at %s: %s", voter.address, error)
        pause = _MIN_REDIAL if monotonic() - began > _MAX_REDIAL else min(2 * pause, _MAX_REDIAL)
        await asyncio.sleep(random.uniform(pause / 2, pause))


async def _keep_time(nodes: Nodes, router: Router, overdue: asyncio.Queue[Call]) -> None:
    while True:
        due = monotonic() + _TICK
        await asyncio.sleep(_TICK)
        if nodes.trust.conflict:
            router.fail_all(nodes.trust.conflict)
        for call in router.tick(nodes.voters(), max(0, monotonic() - due)):
            overdue.put_nowait(call)


async def _read_results(nodes: Nodes, router: Router, overdue: asyncio.Queue[Call], timeout: float) -> None:
    while True:
        call = await overdue.get()
        try:
            if call.saved and not call.future.done():
                router.confirm(call, await nodes.ask(nodes.everybody(), timeout, partial(_reads.result, index=call.saved.position)))
        except TallyError as error:  # Its confirmation may still come. If not, its deadline ends it.
            log.debug("no node proves the result of %s: %s", call.message.id, error)
