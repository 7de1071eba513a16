"""Opens authenticated connections to the nodes of one cluster. An OSError means that another node should be tried."""

import asyncio
import ssl
from collections.abc import Callable
from contextlib import closing
from time import monotonic
from typing import NamedTuple
from weakref import WeakSet

from python_socks import ProxyError
from python_socks.async_.asyncio import Proxy

from ._credentials import HTTP, JOIN, Credentials
from ._logged_keys import LoggedKeys
from ._settings import Settings
from .verify.trust import Trust
from .verify.wire import sized

_LEAST_PATIENCE, _TIMEOUT = 1, 6
_MAX_ANSWER = 16 << 20


class Target(NamedTuple):
    """Where a call goes. With no voter's name, any node of the cluster may answer there."""

    address: str
    voter: str = ""
    branch: bool = False  # The owner's own branch answers there.


class Frames:
    """A connection that carries messages, each behind its length."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.silence: float | None = None  # how many seconds may pass with no byte
        self.certificate: bytes = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)

    async def take(self, size: int) -> bytes:
        parts = []
        while size:
            async with asyncio.timeout(self.silence):
                parts.append(await self.reader.read(size))
            if not parts[-1]:
                raise ConnectionError("it has closed the connection")
            size -= len(parts[-1])
        return b"".join(parts)

    async def read(self) -> bytes:
        size = int.from_bytes(await self.take(4))
        if size > _MAX_ANSWER:
            raise ConnectionError("its answer is over 16 MiB")
        return await self.take(size)

    def write(self, frame: bytes) -> None:
        if not self.writer.is_closing():
            self.writer.write(sized(frame))

    def close(self) -> None:
        self.writer.transport.abort()


class Dialer:
    def __init__(self, settings: Settings, trust: Trust, addresses: Callable[[], list[str]]) -> None:
        self.settings = settings
        self.credentials = Credentials(settings)
        self.keys = LoggedKeys(trust, self.credentials, addresses, self._exchange, self._drop_distrusted)
        self._to_nodes: WeakSet[Frames] = WeakSet()
        self._patience: dict[Target, float] = {}

    async def _connect(self, target: Target, protocol: str) -> Frames:
        host, _, port = target.address.rpartition(":")
        host, context = host.strip("[]"), self.credentials.context(protocol, target.branch)
        if not self.settings.proxy:
            return Frames(*await asyncio.open_connection(host, int(port), ssl=context))
        try:
            raw = await Proxy.from_url(self.settings.proxy, rdns=True).connect(host, int(port))
        except ProxyError as error:
            raise ConnectionError(f"the proxy says: {error}") from error
        return Frames(*await asyncio.open_connection(sock=raw, ssl=context, server_hostname=host))

    async def _exchange(self, address: str, request: bytes) -> bytes:
        """Makes one call of tally-join/1, on which nobody is authenticated."""
        async with asyncio.timeout(_TIMEOUT):
            with closing(await self._connect(Target(address), JOIN)) as frames:
                frames.write(request)
                return await frames.read()

    def _drop_distrusted(self) -> None:
        for frames in list(self._to_nodes):
            try:
                self.keys.check(frames.certificate)
            except ConnectionError:
                frames.close()

    async def dial(self, target: Target, protocol: str) -> Frames:
        """Gives a connection to a node only while neither the folder nor the log speaks against its key."""
        if target.branch:
            return await self._reach(target, protocol)
        await self.keys.await_news()
        try:
            frames = await self._reach(target, protocol)
        except ssl.SSLCertVerificationError:
            self.keys.hurry()
            raise
        try:
            self._to_nodes.add(frames)
            await self.keys.require_listed(frames.certificate, target.address)
            self.keys.check(frames.certificate)
        except BaseException:
            frames.close()
            raise
        return frames

    async def _reach(self, target: Target, protocol: str) -> Frames:
        """A balancer may have chosen a node that hangs, so any address but a voter's gets only twice as long as its last dial took."""
        began = monotonic()
        try:
            async with asyncio.timeout(_TIMEOUT if target.voter else self._patience.get(target, _LEAST_PATIENCE)):
                return await self._authenticate(target, protocol)
        finally:
            self._patience[target] = min(max(2 * (monotonic() - began), _LEAST_PATIENCE), _TIMEOUT)

    async def _authenticate(self, target: Target, protocol: str) -> Frames:
        frames = await self._connect(target, protocol)
        try:
            if not target.branch:
                peer = self.credentials.judge(frames.certificate)
                if target.voter and not (peer.name == target.voter and "voter" in peer.roles):
                    raise ConnectionError(f"{peer.name} answers there, and not the voter {target.voter}")
            if protocol != HTTP:
                await self._greet(frames)
        except BaseException:
            frames.close()
            raise
        return frames

    async def _greet(self, frames: Frames) -> None:
        """Names the cluster. The node answers with the reason why it refuses, or with none."""
        cluster = self.settings.genesis.cluster.encode()
        frames.writer.write(len(cluster).to_bytes(2) + cluster)
        try:
            reason = await frames.take(int.from_bytes(await frames.take(2)))
        except OSError as error:
            raise ConnectionError(f"it did not accept the connection; this credential may be revoked or expired: {error}") from error
        if reason:
            raise ConnectionError(f"it refuses: {reason.decode(errors='replace')}")

    async def start_stream(self, frames: Frames, method: str, request: bytes) -> None:
        """Starts a call whose answer is a stream, in the Connect protocol. Under HTTP/1.0 its frames follow the head as they are."""
        body, cluster = b"\0" + sized(request), self.settings.genesis.cluster
        headers = f"Content-Type: application/connect+proto\r\nContent-Length: {len(body)}\r\nTally-Cluster: {cluster}\r\n"
        frames.writer.write(f"POST /tally.v1.{method} HTTP/1.0\r\n{headers}\r\n".encode() + body)
        frames.silence = _TIMEOUT
        try:
            async with asyncio.timeout(_TIMEOUT):
                head = await frames.reader.readuntil(b"\r\n\r\n")
        except (EOFError, asyncio.LimitOverrunError) as error:
            raise ConnectionError(f"its answer has no head: {error}") from error
        if not head.startswith(b"HTTP/1.0 200 "):
            raise ConnectionError(f"it answers {head.splitlines()[0]!r}")
