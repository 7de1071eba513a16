"""Pays, reads balances and follows movements in a Tally cluster, and verifies every answer. Start at Tally."""

from ._approvals import Waiting
from ._asset import Asset
from ._client import Tally
from ._errors import RefusedError, RetryableError, TallyError, UnknownOutcomeError, UnverifiedError, WaitingError
from ._movements import Movement, Posting
from ._receipt import Receipt
from ._rows import Balance

__all__ = [
    "Asset",
    "Balance",
    "Movement",
    "Posting",
    "Receipt",
    "RefusedError",
    "RetryableError",
    "Tally",
    "TallyError",
    "UnknownOutcomeError",
    "UnverifiedError",
    "Waiting",
    "WaitingError",
]
