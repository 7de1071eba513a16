import asyncio
from collections.abc import Sequence

from ._call import Call
from ._dialer import Frames, Target
from ._node import parse
from ._receipt import SavedEntry
from ._router import Route, Router
from .v1.submit_pb2 import SubmitStreamResponse
from .verify.certificate import Certificate
from .verify.leaves import result_leaf
from .verify.merkle import Neighbours
from .verify.state import State
from .verify.trust import Trust
from .verify.wire import ProofError, RetiredError


class VoterStream:
    """One connection of tally-submit/1. It writes what the router gives it, and gives the router only what it has verified."""

    def __init__(self, voter: Target, frames: Frames, router: Router, trust: Trust, submitter: str) -> None:
        self._frames, self._router, self._trust, self._submitter = frames, router, trust, submitter
        self._route = Route(voter, self._write_soon, frames.close)
        self._certificate = b""  # The last one received. A voter does not repeat it.

    async def run(self) -> None:
        """Runs until the connection fails, or the voter sends something false."""
        self._router.connected(self._route)
        try:
            while True:
                self._receive(parse(SubmitStreamResponse, await self._frames.read()))
        finally:
            self._frames.close()
            self._router.disconnected(self._route)

    def _write_soon(self) -> None:
        """All payments of one turn of the event loop share a request."""
        asyncio.get_running_loop().call_soon(self._write)

    def _write(self) -> None:
        while request := self._router.take(self._route):
            request.epoch, request.joint_proofs = self._trust.membership.epoch, True
            self._frames.write(request.SerializeToString())

    def _receive(self, response: SubmitStreamResponse) -> None:
        for handover in response.handovers:
            self._trust.advance(handover)
        self._certificate = response.certificate or self._certificate
        try:
            calls = [self._route.flights.pop(outcome.sequence) for outcome in response.outcomes]
        except KeyError as error:
            raise ProofError("it answers a command that is not waiting") from error
        self._router.receive(self._route, response, calls, self._check_receipts(response, calls))
        if response.confirmations:
            self._take_confirmations(response)

    def _check_receipts(self, response: SubmitStreamResponse, calls: Sequence[Call]) -> dict[Call, SavedEntry]:
        saved = [(call, o.index, o.proof) for call, o in zip(calls, response.outcomes, strict=True) if not o.refusal]
        if not saved:
            return {}
        certificate = Certificate.decode(self._certificate)
        try:
            log = self._trust.check(certificate)
        except RetiredError:
            return {}  # An honest receipt can cross a handover. A resend gets one from the new membership.
        for call, index, path in saved:
            if path:
                log.check_inclusion(call.leaf, index, path)
        joint = [(index, call.leaf) for call, index, path in saved if not path]
        paths = iter(log.check_joint(joint, response.joint_proof) if joint else ())
        return {c: SavedEntry(self._trust, self._submitter, c.message, index, path or next(paths), certificate) for c, index, path in saved}

    def _take_confirmations(self, response: SubmitStreamResponse) -> None:
        try:
            results = Neighbours(State.attested(self._trust, response.attestation).results)
            for confirmation in response.confirmations:
                if call := self._router.saved_at.get(confirmation.index):
                    results.check(result_leaf(call.result, confirmation), confirmation.index, confirmation.path)
                    self._router.confirm(call, call.result)
        except ProofError as error:
            # A voter whose state has gone wrong still orders commands soundly. These results are read elsewhere once they are overdue.
            self._router.problems[self._route.target.address] = str(error)
