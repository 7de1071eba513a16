"""The questions that are put to one node, each with the check of its answer."""

import secrets

from ._node import Node
from ._rows import Balance, read_account
from .v1 import ledger_pb2 as ledger
from .v1 import log_pb2 as log
from .v1.common_pb2 import Freshness
from .verify.leaves import stamp_of
from .verify.merkle import Merkle, join
from .verify.wire import require


async def barrier(node: Node) -> int:
    """Returns an index past every command that was saved before this call."""
    challenge = secrets.token_bytes(16)
    answer = await node.call("LogService/Barrier", log.BarrierRequest(challenge=challenge), log.BarrierResponse)
    await node.certificate(answer.certificate)
    return node.trust.check_barrier(challenge, answer)


async def _branch_balance(node: Node, account: int, min_index: int | None) -> Balance:
    request = ledger.GetBalanceRequest(account=account, freshness=Freshness(min_index=min_index, barrier=min_index is None))
    answer = await node.call("LedgerService/GetBalance", request, ledger.GetBalanceResponse)
    a, index = answer.account, answer.verified.index
    require(answer.HasField("account") and a.number == account and index >= (min_index or 0), "the branch answers another question")
    return Balance(
        account, a.owner, a.asset, a.balance, a.held, a.credit, a.issuing, a.frozen, a.closed, a.last, index, node.target.address
    )


async def balance(node: Node, account: int, min_index: int | None) -> Balance | None:
    if node.target.branch:
        return await _branch_balance(node, account, min_index)
    least = await barrier(node) if min_index is None else min_index
    request = ledger.GetBalanceRequest(
        account=account, prove=True, attest=True, freshness=Freshness(min_index=least), proved_index=least or 1
    )
    answer = await node.call("LedgerService/GetBalance", request, ledger.GetBalanceResponse)
    state = await node.state(answer.state, answer.attestation)
    require(state.size >= least, "it proves an older state than was asked for")
    return read_account(account, answer.rows, state)


async def result(node: Node, index: int) -> bytes:
    request = log.ProveResultRequest(index=index, attest=True, freshness=Freshness(min_index=index + 1, unproved=True))
    answer = await node.call("LogService/ProveResult", request, log.ProveResultResponse)
    state = await node.state(answer.state, b"" if index < answer.state.size else answer.attestation)
    state.check_result(index, answer.entry.result, stamp_of(answer.entry), join(answer.entry.result_proof))
    return answer.entry.result


async def extension(node: Node, seen: Merkle) -> None:
    """Has a node prove that its log starts with one that was seen certified."""
    answer = await node.call("LogService/ProveConsistency", log.ProveConsistencyRequest(old_size=seen.size), log.ProveConsistencyResponse)
    node.trust.check_extension(seen, answer.old_root, join(answer.proof), await node.certificate(answer.certificate))
