"""The reads of one node, which share a connection of tally-read/1."""

import asyncio
import itertools
from time import monotonic
from typing import TypeVar

from google.protobuf.message import DecodeError, Message

from ._branch_key import BranchKey
from ._credentials import READ
from ._dialer import Dialer, Frames, Target
from .v1.common_pb2 import StateProof
from .v1.log_pb2 import GetHandoversRequest, GetHandoversResponse
from .verify.certificate import Certificate
from .verify.state import State
from .verify.trust import Trust
from .verify.wire import Decoder, ProofError, text, u64

M = TypeVar("M", bound=Message)

INVALID_ARGUMENT, PERMISSION_DENIED, OUT_OF_RANGE, UNIMPLEMENTED, UNAVAILABLE = 3, 7, 11, 12, 14
_LEAST_LIFE = 1
_SILENCE = 12  # A node itself gives up waiting for freshness after five seconds.


class NodeError(OSError):
    """A node's error, with its gRPC code."""

    def __init__(self, code: int, message: bytes) -> None:
        super().__init__(message.decode(errors="replace"))
        self.code = code


def parse(kind: type[M], data: bytes) -> M:
    try:
        return kind.FromString(data)
    except DecodeError as error:
        raise ProofError(f"its answer is malformed: {error}") from error


class _Session:
    def __init__(self, frames: Frames) -> None:
        self.frames, self.opened = frames, monotonic()
        self._calls: dict[bytes, asyncio.Future[bytes]] = {}
        self._tags = itertools.count(1)
        self._silence: asyncio.TimerHandle | None = None
        self.receiver = asyncio.create_task(self._receive())

    async def _receive(self) -> None:
        try:
            while True:
                frame = await self.frames.read()
                if self._silence:
                    self._silence.cancel()
                    self._silence = None
                call, code = self._calls.get(frame[:8]), int.from_bytes(frame[8:12])
                if call is None or call.done():
                    continue
                if code:
                    call.set_exception(NodeError(code, frame[12:]))
                else:
                    call.set_result(frame[12:])
        except OSError as error:
            for call in self._calls.values():
                if not call.done():
                    call.set_exception(ConnectionError(str(error)))
        finally:
            self.frames.close()

    async def call(self, method: str, request: bytes) -> bytes:
        tag, loop = u64(next(self._tags)), asyncio.get_running_loop()
        self._calls[tag] = loop.create_future()
        self._silence = self._silence or loop.call_later(_SILENCE, self.frames.close)
        self.frames.write(tag + text(f"/tally.v1.{method}") + request)
        try:
            return await self._calls[tag]
        finally:
            del self._calls[tag]


class Node:
    def __init__(self, target: Target, dialer: Dialer, trust: Trust, key: BranchKey) -> None:
        self.target, self._dialer, self.trust, self._key = target, dialer, trust, key
        self._dialling = asyncio.Lock()
        self._session: _Session | None = None

    async def call(self, method: str, request: Message, answer: type[M]) -> M:
        async with self._dialling:
            if self._session is None or self._session.receiver.done():
                self._session = _Session(await self._dialer.dial(self.target, READ))
        session = self._session
        if self.target.branch and session.frames.certificate != self._dialer.credentials.certificate:
            try:
                await self._key.check(session.frames.certificate)
            except ConnectionError:
                self.try_another_connection()  # The branch may have a newer key.
                raise
            if session.receiver.done():
                raise ConnectionError("it has closed the connection")
        return parse(answer, await session.call(method, request.SerializeToString()))

    def try_another_connection(self) -> None:
        """Behind a balancer, the next may reach a better node. A young one stays, or an outage would be a storm of handshakes."""
        if self._session and monotonic() - self._session.opened > _LEAST_LIFE:
            self.hang_up()

    def hang_up(self) -> None:
        if self._session:
            self._session.frames.close()

    async def learn_handovers(self) -> None:
        known = -1
        while known < self.trust.membership.epoch:
            known = self.trust.membership.epoch
            answer = await self.call("LogService/GetHandovers", GetHandoversRequest(after_epoch=known), GetHandoversResponse)
            for handover in answer.handovers:
                self.trust.advance(handover)

    async def _reach(self, epoch: int) -> None:
        if epoch > self.trust.membership.epoch:
            await self.learn_handovers()
        if epoch > self.trust.membership.epoch:  # Behind a balancer, another node may have answered.
            raise ConnectionError("it is behind a change of membership")

    async def certificate(self, note: str) -> Certificate:
        """Parses a certificate of this node's, and learns the membership that signed it. It is not checked yet."""
        certificate = Certificate.parse(note)
        await self._reach(certificate.tail.epoch)
        return certificate

    async def state(self, proof: StateProof, attestation: bytes = b"") -> State:
        """Checks the state hash and the attestation of an answer. Either may be left out."""
        hashed = None
        if proof.ByteSize():
            await self.certificate(proof.certificate)
            hashed = State.hashed(self.trust, proof)
        if attestation:
            await self._reach(Decoder(attestation, 1).u64())
            attested = State.attested(self.trust, attestation)
            return attested.over(hashed) if hashed else attested
        if hashed is None:
            raise ConnectionError("it has no state that two voters agree on yet")
        return hashed
