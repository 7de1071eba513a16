"""What the log says of the nodes' keys. Any node may tell, since each row comes with its proof."""

import asyncio
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress
from time import monotonic

from cryptography import x509

from ._authorities import Authorities, generation
from ._credentials import Credentials, Identity, check_unrevoked, fingerprint, log
from .verify.facts import Fact, proved_facts
from .verify.trust import Trust
from .verify.wire import to_base64

_HOLDER, _TRUST = 6, 7
_ASK_EVERY, _LEAST_GAP, _NEWS_PATIENCE = 15, 1, 1


class LoggedKeys:
    """Learns the CAs, the revocations, and which keys from the voters' issuing CAs the log lists. It keeps them only in memory."""

    def __init__(
        self,
        trust: Trust,
        credentials: Credentials,
        addresses: Callable[[], list[str]],
        exchange: Callable[[str, bytes], Awaitable[bytes]],
        recheck: Callable[[], None],
    ) -> None:
        self._trust, self._addresses, self._exchange, self._recheck = trust, addresses, exchange, recheck
        self._credentials = credentials
        self._revoked: dict[int, int] = {}
        self._listed: set[str] = set()  # A key that has ended since is among the revocations.
        self._asking: set[asyncio.Task[None]] = set()
        self._heard: asyncio.Event | None = None
        self._asked, self._gap = 0.0, _ASK_EVERY

    def keep_current(self) -> None:
        """Asks again when that is due, once the client has dialled."""
        if self._heard and monotonic() > self._asked + self._gap:
            self._ask_all()

    def hurry(self) -> None:
        """Brings the next asking forward, since a handshake has met what may be a new CA."""
        self._gap = _LEAST_GAP

    async def await_news(self) -> None:
        """Waits a moment for two answers, since one may be a thief's, with old rows."""
        self.keep_current()
        heard = self._heard or self._ask_all()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._asked + _NEWS_PATIENCE - monotonic()):
                await heard.wait()

    def _ask_all(self) -> asyncio.Event:
        heard, addresses, answers = asyncio.Event(), self._addresses(), list[bool]()

        async def ask(address: str) -> None:
            answers.append(await self._ask(address, {}))
            if sum(answers) > 1 or len(answers) == len(addresses):
                heard.set()

        self._heard, self._asked, self._gap = heard, monotonic(), _ASK_EVERY
        self._asking = {task for task in self._asking if not task.done()} | {asyncio.create_task(ask(each)) for each in addresses}
        return heard

    async def _ask(self, address: str, request: dict[str, object]) -> bool:
        request = request | {"cluster": self._trust.genesis.cluster, "known_epoch": self._trust.membership.epoch}
        try:
            answer = json.loads(await self._exchange(address, json.dumps(request).encode()))
            for fact in proved_facts(self._trust, answer):
                self._learn(fact)
            return "error" not in answer
        except Exception as error:  # Anybody may have answered, with anything.
            log.debug("%s proves nothing of the nodes' keys: %r", address, error)
            return False

    def _learn(self, fact: Fact) -> None:
        value = json.loads(fact.value) if fact.type in (_HOLDER, _TRUST) and fact.value else {}
        if fact.type == _HOLDER:
            self._listed |= {key["fingerprint"] for key in value.get("keys", ())}
        elif fact.type == _TRUST:
            logged = ((int(serial, 16), time) for serial, time in value.get("trust", value).get("revoked", {}).items())
            if news := {serial: time for serial, time in logged if time > self._revoked.get(serial, 0)}:
                self._revoked |= news
                self._recheck()
            if fact.key == "authorities" and value:
                self._credentials.learn(Authorities.stored(value["trust"]))
                self._recheck()

    def check(self, der: bytes) -> None:
        self._credentials.judge(der)
        check_unrevoked(self._revoked, x509.load_der_x509_certificate(der))

    async def require_listed(self, der: bytes, address: str) -> None:
        """An issuing key lives on a voter, and may be stolen. So its certificates count only once some node proves them listed."""
        certificate = x509.load_der_x509_certificate(der)
        if not generation(certificate.issuer):
            return
        node = Identity.of(certificate)
        key = to_base64(fingerprint(certificate, node))
        request: dict[str, object] = {"listing": {"name": node.name, "fingerprint": key, "certificate": to_base64(der)}}
        for addresses in [address], [other for other in self._addresses() if other != address]:
            if key not in self._listed:
                await asyncio.gather(*(self._ask(each, request) for each in addresses))
        if key not in self._listed:
            raise ConnectionError(f"no node proves that the log lists this key of {node.name}")

    def close(self) -> None:
        for task in self._asking:
            task.cancel()
