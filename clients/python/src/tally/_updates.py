"""Checks one node's answer to Follow, as "Following accounts" in spec/state-proofs.md describes."""

from collections import deque
from dataclasses import dataclass

from ._dialer import Frames
from ._history import with_shared
from ._node import PERMISSION_DENIED, Node, NodeError, parse
from ._rows import Balance, read_account, read_owner
from .v1.common_pb2 import Entry
from .v1.follow_pb2 import FollowResponse
from .v1.proof_pb2 import Line, RowProof
from .verify.certificate import Tail
from .verify.state import State
from .verify.wire import HASH, Decoder, require, sha256

_MAX_LINES = 1 << 20


class Link:
    """What one entry did to one owner's accounts."""

    def __init__(self, encoded: bytes) -> None:
        d = Decoder(encoded)
        self.source, self._sight, self.index, self.time_ms = d.raw(HASH), d.u8(), d.varint(), d.zigzag()
        self.lines: list[Line] = []
        while d.has_more() or not self.lines:
            line = Line(account=d.varint(), more=d.varint(32), previous=d.varint(), change=d.zigzag(), balance=d.zigzag(), held=d.zigzag())
            self.lines.append(line)

    def hides_entry(self, reads_all: bool) -> bool:
        return self._sight == 2 or (self._sight == 1 and not reads_all)


@dataclass
class Update:
    """What is proved between two state hashes."""

    before: int
    size: int
    chained: set[str]  # the owners of which the links are all that happened in between
    accounts: dict[int, Balance | None]
    links: list[Link]


def _check_accounts(part: FollowResponse, state: State) -> dict[int, Balance | None]:
    accounts = {}
    before: list[RowProof] = []
    for account in part.accounts:
        for row, shared, other in zip(account.rows, account.shared, before, strict=False):
            row.path = with_shared(row.path, shared, other.path)
        before = list(account.rows) or before
        accounts[account.account] = read_account(account.account, before, state)
    return accounts


class Updates:
    def __init__(self, node: Node, frames: Frames, size: int) -> None:
        self._node, self._frames, self._size = node, frames, size
        self._entries: deque[Entry] = deque()
        self._chains: dict[str, bytes] = {}

    async def _receive(self) -> FollowResponse:
        flags, frame = await self._frames.take(1), await self._frames.read()
        if any(flags):
            raise NodeError(PERMISSION_DENIED if b'"permission_denied"' in frame else 0, frame)
        part = parse(FollowResponse, frame)
        self._entries = deque(part.entries)
        return part

    async def next(self) -> tuple[Tail, Update | None]:
        """Reads an update up to its entries. A heartbeat has only a tail."""
        part = await self._receive()
        certificate = await self._node.certificate(part.certificate)
        self._node.trust.check(certificate)
        if not part.HasField("state"):
            return certificate.tail, None
        state = await self._node.state(part.state)
        require(state.size >= self._size, "an update is older than the one before it")
        owners = [read_owner(owner.row, state) for owner in part.owners]
        names, proved = [name for name, _ in owners], dict(owners)
        chained = {name for name, owner in zip(names, part.owners, strict=True) if owner.chained}
        require(chained <= self._chains.keys(), "an update extends a chain that was never proved")
        update = Update(self._size, state.size, chained, _check_accounts(part, state), await self._read_links(part, names, chained))
        require(all(self._chains[name] == proved[name] for name in chained), "an update's links do not lead to the proved chain")
        self._size, self._chains = state.size, proved
        return certificate.tail, update

    async def _read_links(self, part: FollowResponse, owners: list[str], chained: set[str]) -> list[Link]:
        """Extends the chains by the update's links."""
        links: list[Link] = []
        lines = 0
        while True:
            packed = Decoder(part.links)
            while packed.has_more():
                place, encoded = packed.u32(), packed.sized()
                link = Link(encoded)
                lines += len(link.lines)
                in_order = not links or links[-1].index <= link.index
                require(place < len(owners) and owners[place] in chained and lines <= _MAX_LINES and in_order, "a link is out of place")
                self._chains[owners[place]] = sha256(self._chains[owners[place]], encoded)
                links.append(link)
            if part.linked:
                return links
            require(part.links, "a part of an update is empty")
            part = await self._receive()

    async def entry_of(self, link: Link) -> Entry:
        """Reads the update's next entry, which must be that of a link."""
        if not self._entries:
            await self._receive()
        require(self._entries, "an update leaves out an entry")
        entry = self._entries.popleft()
        source = sha256(self._node.trust.genesis.full_leaf(entry), entry.result)
        require(entry.index == link.index and source == link.source, "an entry is not that of its link")
        return entry
