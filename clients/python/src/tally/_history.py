"""An account's past movements. Each proved line names the one before it, so none can be left out."""

from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from functools import partial

from ._dialer import Target
from ._errors import RefusedError
from ._movements import Movement, movement
from ._node import Node
from ._nodes import Nodes
from .v1.common_pb2 import KIND_COMMAND
from .v1.ledger_pb2 import GetHistoryRequest, GetHistoryResponse
from .verify.leaves import result_hash
from .verify.merkle import join
from .verify.wire import HASH, require

MAX_PAGE = 1000


@dataclass
class _Page:
    before: int  # the index of the movement before these, or -1
    movements: list[Movement] = field(default_factory=list)  # newest first
    withheld: bool = False  # It has an entry that is said to be another owner's legs, which no proof shows.
    unlined: bool = False  # The movement before these is from before the switch, and so has no line.


async def history(
    nodes: Nodes, sources: Callable[[], list[Target]], timeout: float, account: int, floor: int, last: int, page_size: int
) -> AsyncIterator[Movement]:
    """Yields the movements from an index up to the account's last, which must be proved.

    The links lead backwards. To hold only one page, it walks back to find where each starts, and reads them again on the way forward.
    """
    starts = [last]
    while starts:
        question = partial(_read, account=account, start=starts[-1], floor=floor, limit=page_size)
        page = await nodes.ask(sources(), timeout, question)
        if page.before >= floor and len(page.movements) < page_size:
            nodes.move_on()  # A learner could cut every page to one movement.
        if page.unlined:
            advice = f"read them with tally history, and follow from the cursor {nodes.trust.genesis.cluster}:{page.before + 1}"
            raise RefusedError("invalid", f"entries {floor} to {page.before} are from before the cluster proved movements; {advice}")
        if page.withheld and page.before < floor:
            page = await nodes.ask_two_voters(timeout, question)
        if page.before >= floor:
            starts.append(page.before)
            continue
        floor = starts.pop() + 1
        for each in reversed(page.movements):
            yield each


def with_shared(own: bytes, shared: int, before: bytes) -> bytes:
    """Adds to a path the last hashes of the one before it, which a compact answer leaves out."""
    require(shared * HASH <= len(before), "a path shares more than there is")
    return own + before[len(before) - shared * HASH :]


def _as_said(answer: GetHistoryResponse, account: int, start: int, floor: int) -> _Page:
    """Reads a branch's page, which has no proofs."""
    page = _Page(start)
    for entry, said in zip(answer.entries, answer.movements, strict=True):
        page.unlined = page.before >= floor and not said.HasField("proof")
        if page.before < floor or page.unlined:
            break
        line = said.proof.line
        require(entry.index == page.before and line.previous <= entry.index, "a page of history leaves out an entry")
        page.movements.append(movement(account, entry.index, said.proof.time_ms, line, None if said.hidden else entry))
        page.before = -1 if line.previous == entry.index else line.previous
    return page


async def _read(node: Node, account: int, start: int, floor: int, limit: int) -> _Page:
    request = GetHistoryRequest(account=account, start=start, down_to=floor, limit=limit, proved_index=start + 1)
    request.attachments = request.prove_results = request.compact = request.hurry = True
    answer = await node.call("LedgerService/GetHistory", request, GetHistoryResponse)
    require(0 < len(answer.entries) == len(answer.movements), "a page of history is incomplete")
    if node.target.branch:
        return _as_said(answer, account, start, floor)
    log = node.trust.check(await node.certificate(answer.certificate))
    state = await node.state(answer.state)
    page, entry_path, result_path = _Page(start), b"", b""
    for entry, said in zip(answer.entries, answer.movements, strict=True):
        if page.before < floor:
            break
        index, proof = entry.index, said.proof
        require(index == page.before, "a page of history leaves out an entry")
        entry_path = with_shared(join(entry.proof), said.shared_proof, entry_path)
        result_path = with_shared(join(entry.result_proof), said.shared_result_proof, result_path)
        if not said.HasField("proof"):
            state.check_result(index, entry.result, None, result_path)
            page.unlined = True
            break
        line = state.check_line(index, proof, result_path)
        require(0 <= account - line.account <= line.more, "a line is another account's")
        if not said.hidden:
            log.check_inclusion(node.trust.genesis.full_leaf(entry), index, entry_path)
            require(entry.kind == KIND_COMMAND, "an entry that is shown is no command")
            require(result_hash(entry.stamp.salt, entry.result) == proof.result_hash, "an entry has another result")
        elif said.result_salt:
            require(result_hash(said.result_salt, b"\0") == proof.result_hash, "an entry is not the expiry of holds")
        else:
            page.withheld = True
        page.movements.append(movement(account, index, proof.time_ms, line, None if said.hidden else entry))
        page.before = -1 if line.previous == index else line.previous
    return page
