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
    attachment: bytes = b""  # the memo's own bytes, if they are not UTF-8


def _waiting(w: WaitingCommand) -> Waiting:
    approve, expires = w.command.approve, EPOCH + w.expires_ms * MILLISECOND
    return Waiting(approve.entry, approve.submitter, w.approver, expires, w.command, w.attachment)


async def read_approvals(node: Node, start: int) -> tuple[list[Waiting], int]:
    """Returns one node's word on a page, and where the next starts, or 0."""
    request = ListApprovalsRequest(start=start, freshness=Freshness(barrier=True))
    answer = await node.call("LedgerService/ListApprovals", request, ListApprovalsResponse)
    return [_waiting(each) for each in answer.waiting], answer.next
