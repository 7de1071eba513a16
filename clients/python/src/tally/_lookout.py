"""The client's work in the background: learning revocations, finding voters that have moved, and checking that all it sees is one log."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress

from . import _reads
from ._credentials import log
from ._dialer import Target
from ._errors import TallyError
from ._node import Node
from ._nodes import Nodes
from .verify.merkle import Merkle

_INTERVAL = 1
_PATIENCE = 3


async def look_out(nodes: Nodes, stranded: Callable[[], bool]) -> None:
    anchor: Merkle | None = None  # the longest log that a check has passed, or else the first seen
    longest: Merkle | None = None
    while True:
        await asyncio.sleep(_INTERVAL)
        nodes.dialer.keys.keep_current()
        if stranded() or nodes.lost:
            await _find_voters(nodes)
        try:
            if nodes.trust.longest:
                recent, longest = longest, nodes.trust.longest.log
                if anchor and recent and anchor != longest:
                    # The anchor comes last, since a node that has pruned it can still expose a fork in the others.
                    await _cross_check(nodes, (longest, recent, anchor))
                anchor = longest
        except TallyError as error:
            log.debug("a background check will be repeated: %s", error)


async def _find_voters(nodes: Nodes) -> None:
    """A seat's new holder may answer at the old address, so any node will do. A retired one still answers, so only news ends the search."""
    known = nodes.trust.membership.epoch

    async def news(node: Node) -> None:
        await node.learn_handovers()
        if nodes.trust.membership.epoch == known:
            raise ConnectionError("it knows of no other voters")

    with suppress(TallyError):  # Whoever still fails asks for another search.
        await nodes.ask([Target(target.address) for target in nodes.everybody()], _PATIENCE, news)
    nodes.lost = False


async def _cross_check(nodes: Nodes, logs: Iterable[Merkle]) -> None:
    async def extends_all(node: Node) -> None:
        for seen in dict.fromkeys(logs):
            await _reads.extension(node, seen)

    await nodes.ask(nodes.readers(), _PATIENCE, extends_all)
