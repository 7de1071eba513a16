import asyncio
import datetime
from collections.abc import AsyncGenerator, Iterable, Mapping
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Self

from . import _reads
from ._approvals import Waiting, read_approvals
from ._asset import Asset, read_asset
from ._call import Call
from ._commands import encode_command, read_fields
from ._errors import RefusedError, TallyError
from ._follower import Follower
from ._history import MAX_PAGE, history
from ._lookout import look_out
from ._movements import Movement, Posting
from ._nodes import Nodes
from ._payer import payment_tasks
from ._payment import encode_payment, whole
from ._receipt import Receipt
from ._router import Router
from ._rows import Balance
from ._settings import Settings


class Tally:
    """A member's connection to a cluster. It returns only what two voters have signed, or what its own branch says.

    Make one inside the event loop, and share it between that loop's tasks.
    """

    def __init__(self, folder: str | PathLike[str], *, timeout: float = 10) -> None:
        """Reads a user's folder, or its connection.json. Nodes are dialled when they are needed. Each call may take so many seconds."""
        if not timeout > 0:
            raise ValueError("the timeout must be positive")
        self._timeout = timeout
        self._nodes = Nodes(Settings(Path(folder)))
        self._router = Router(timeout)
        self._lookout = asyncio.get_running_loop().create_task(look_out(self._nodes, self._router.is_stranded))
        self._paying: list[asyncio.Task[None]] = []  # A client that only reads leaves the voters alone.

    @property
    def cluster(self) -> str:
        return self._nodes.trust.genesis.cluster

    async def pay(
        self,
        source: int,
        target: int,
        amount: int,
        *,
        reference: str,
        date: datetime.date | None = None,
        payee: str = "",
        asset: str = "",
        memo: str = "",
        after: int = 0,
        id: str | None = None,
    ) -> Receipt:
        """Books a payment, or finds that it was booked before. Payments that are under way together may be booked in any order.

        The ledger books an owner's reference once. A resend must have the same date. If a payee is given, it must own the target,
        and if an asset is, both accounts must hold it. To try a refused reference again, give the index of the refusal's receipt as after.
        Raises RefusedError, WaitingError, RetryableError if it was never sent, or UnknownOutcomeError. Cancelling it stops no payment.
        After an UnknownOutcomeError, give its id: all calls with one id and payment are one entry, with one outcome.
        """
        return await self._send(encode_payment(source, target, amount, reference, date, payee, asset, after), str.encode(memo), id)

    async def execute(self, fields: Mapping[str, object], *, id: str | None = None) -> Receipt:
        """Books any command of the ledger, given as the fields of docs/ledger.md. It ends as pay does.

        A date may also be a datetime.date or a datetime, and a timeout a timedelta.
        """
        command = read_fields(fields)
        return await self._send(encode_command(command), command.memo.encode(), id or command.id or None)

    async def approvals(self) -> list[Waiting]:
        """Lists the commands that wait and that you have sent or may approve, oldest first, on the word of two voters."""
        found, start = await self._nodes.ask_two_voters(self._timeout, partial(read_approvals, start=0))
        while start:
            page, start = await self._nodes.ask_two_voters(self._timeout, partial(read_approvals, start=start))
            found += page
        return found

    async def approve(self, waiting: Waiting, *, id: str | None = None) -> Receipt:
        """Books exactly that command. It ends as pay does. To reject it, execute {"reject": {"entry": waiting.entry}}."""
        return await self._send(encode_command(waiting.command), waiting.attachment or waiting.command.memo.encode(), id)

    async def _send(self, command: bytes, memo: bytes, id: str | None) -> Receipt:
        identity = self._nodes.dialer.credentials.identity
        call = Call(command, memo, identity.name, id)
        try:
            self._nodes.check_usable()
            if "client" not in identity.roles:
                raise RefusedError("denied", f"{identity.name} cannot pay: that takes the role client")
        except TallyError as error:
            if call.sent:
                raise call.failure(str(error)) from None
            raise
        if not self._paying:
            self._paying = [asyncio.create_task(task) for task in payment_tasks(self._nodes, self._router, self._timeout)]
        self._router.add(call)
        return await call.future

    async def balance(self, account: int, *, min_index: int | None = None) -> Balance:
        """Proves an account in a state that has every payment which anybody made before this call.

        With min_index, any state of at least so many entries will do, which needs no voter. To read your own payment, give its index + 1.
        Raises RefusedError with "no_account" if it is proved not to be open, and "denied" if it is another owner's.
        """
        whole("an account", account)
        whole("an index", min_index or 0)
        found = await self._nodes.ask(self._nodes.branches_first(), self._timeout, lambda node: _reads.balance(node, account, min_index))
        if found is None:
            raise RefusedError("no_account", f"account {account} is not open")
        return found

    async def history(self, account: int, *, since: int = 0, min_index: int | None = None) -> AsyncGenerator[Movement, None]:
        """Yields an account's movements from an index on, oldest first. They end with the state that balance would give."""
        last = (await self.balance(account, min_index=min_index)).last_index
        if whole("an index", since) <= last:
            async for each in history(self._nodes, self._nodes.branches_first, self._timeout, account, since, last, MAX_PAGE):
                yield each

    async def asset(self, account: int) -> Asset:
        """Says what any open account holds, on the word of two voters.

        Raises RefusedError with "no_account" if it is not open, and "invalid" if the cluster's upgrade is not finished.
        """
        whole("an account", account)
        found = await self._nodes.ask_two_voters(self._timeout, lambda node: read_asset(node, account))
        if isinstance(found, Asset):
            return found
        raise RefusedError(*found)

    def follow(self, accounts: Iterable[int], cursor: str = "") -> AsyncGenerator[Posting, None]:
        """Yields the proved movements of up to 100,000 accounts, in the log's order, with no gap and no repeat.

        It starts after the posting that had the cursor, or else at the start of the log. After an error, follow again from the last cursor.
        """
        return Follower(self._nodes, accounts, cursor, self._timeout).postings()

    async def close(self) -> None:
        """Ends every call. A payment that was sent and not yet confirmed fails with UnknownOutcomeError."""
        self._router.fail_all("the client was closed")
        self._nodes.close()
        tasks = [self._lookout, *self._paying]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
