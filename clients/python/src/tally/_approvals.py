from dataclasses import dataclass
from datetime import datetime

from ._node import Node
from ._payment import EPOCH, MILLISECOND
from .v1.common_pb2 import Freshness
from .v1.ledger_command_pb2 import LedgerCommand
from .v1.ledger_pb2 import ListApprovalsRequest, ListApprovalsResponse, WaitingCommand


@dataclass(frozen=True, slots=True)
class Waiting:
    """A command that waits for its approver."""

    entry: int
    submitter: str
    approver: str
    expires: datetime
    command: LedgerCommand  # with its reference and memo


def _waiting(w: WaitingCommand) -> Waiting:
    return Waiting(w.command.approve.entry, w.command.approve.submitter, w.approver, EPOCH + w.expires_ms * MILLISECOND, w.command)


async def read_approvals(node: Node, start: int) -> tuple[list[Waiting], int]:
    """Returns one node's word on a page, and where the next starts, or 0."""
    request = ListApprovalsRequest(start=start, freshness=Freshness(barrier=True))
    answer = await node.call("LedgerService/ListApprovals", request, ListApprovalsResponse)
    return [_waiting(each) for each in answer.waiting], answer.next
