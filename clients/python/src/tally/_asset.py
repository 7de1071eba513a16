from dataclasses import dataclass

from ._node import INVALID_ARGUMENT, UNIMPLEMENTED, Node, NodeError
from .v1.common_pb2 import Freshness
from .v1.ledger_pb2 import GetAssetRequest, GetAssetResponse


@dataclass(frozen=True, slots=True)
class Asset:
    """What an account holds."""

    code: str  # empty for the cluster's unnamed asset
    decimals: int | None  # With 2, an amount of 1250 is 12.50. It is None until the issuer has defined the asset, and then never changes.


async def read_asset(node: Node, account: int) -> Asset | tuple[str, str]:
    """Returns one node's word, which may be the code and the detail of a refusal."""
    request = GetAssetRequest(account=account, freshness=Freshness(barrier=True))
    try:
        answer = await node.call("LedgerService/GetAsset", request, GetAssetResponse)
    except NodeError as error:
        if error.code not in (INVALID_ARGUMENT, UNIMPLEMENTED):
            raise
        return "invalid", "the cluster knows no decimal places until tally upgrade finish has been run"
    if not answer.found:
        return "no_account", f"account {account} is not open"
    return Asset(answer.asset, answer.decimals if answer.HasField("decimals") else None)
