from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._receipt import Receipt


class TallyError(Exception):
    """A call has failed. The subclass says what to do next."""


class RefusedError(TallyError):
    """The cluster has said no, and this call has moved no money. The code is one of docs/ledger.md, such as "overdraft"."""

    def __init__(self, code: str, detail: str, receipt: "Receipt | None" = None) -> None:
        super().__init__(code, detail)
        self.code = code
        self.receipt = receipt  # A payment that the ledger refused is in the log too. To try it again, give this index as after.

    def __str__(self) -> str:
        return ": ".join(self.args)


class WaitingError(TallyError):
    """The command has moved nothing yet, and is booked if its approver approves it. To learn its outcome, send it again unchanged."""

    def __init__(self, entry: int) -> None:
        super().__init__(entry)
        self.entry = entry  # where it began to wait

    def __str__(self) -> str:
        return f"the command waits for its approver in entry {self.entry}"


class RetryableError(TallyError):
    """This call has changed nothing: the payment was never sent, or no node could answer the read. Try again after a pause."""


class UnknownOutcomeError(TallyError):
    """The payment may or may not be booked. Send it again unchanged, with this error's id, so that both tries have one outcome."""

    def __init__(self, message: str, id: str | None = None) -> None:
        super().__init__(message)
        self.id = id  # None once no voter takes it. The reference alone then keeps the payment from being booked twice.


class UnverifiedError(TallyError):
    """The nodes' answers failed verification, or the voters' keys have signed two histories. This call has changed nothing."""
