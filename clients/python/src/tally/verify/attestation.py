"""What two seats have signed of the log's first entries: their results, and the rows written since some checkpoints."""

from functools import lru_cache

from .membership import SIGNATURE, Membership
from .merkle import Merkle
from .trust import Trust
from .wire import HASH, Decoder, require, sha256, u8

_MAX_SPANS = 4
_HEIGHT = 11
_BRANCH_BITS = 3

_check_signature = lru_cache(maxsize=256)(Membership.check_signature)


def _descend(path: Decoder, height: int, slot: int, leaf: bytes) -> tuple[bytes, bool]:
    """Returns the hash of a node of a sparse tree, and whether the slot's row is under it."""
    if height == 0:
        return leaf, True
    branches, own = path.u8(), (slot >> _BRANCH_BITS * (height - 1)) % (1 << _BRANCH_BITS)
    before, after = path.raw(HASH * (branches % (1 << own)).bit_count()), path.raw(HASH * (branches >> own + 1).bit_count())
    below, has_row = _descend(path, height - 1, slot, leaf) if branches >> own & 1 else (b"", False)
    return sha256(b"\3", u8(branches), before, below, after), has_row


class Attestation:
    def __init__(self, trust: Trust, encoded: bytes) -> None:
        """Checks the signatures, and keeps the spans that both seats vouch for."""
        d = Decoder(encoded).version()
        epoch, self.results = d.u64(), Merkle(d.u64(), d.skip(8 + HASH).raw(HASH))
        head, count = encoded[1 : d.position], d.u8()
        require(count <= _MAX_SPANS, "an attestation has too many spans")
        spans, ends = [], [d.position]
        for _ in range(count):
            spans.append((d.u64(), {d.text(): d.raw(HASH) for _ in range(d.u32())}))
            ends.append(d.position)
        endorsements = [(d.u8(), d.u8(), d.raw(SIGNATURE)) for _ in range(2)]
        d.end()
        fewer, more = sorted(vouched for _, vouched, _ in endorsements)
        require(endorsements[0][0] != endorsements[1][0], "one seat attests twice")
        require(more == count, "an attestation has a span that is nobody's")
        era = trust.era(epoch)
        trust.require_newest(epoch)
        for seat, vouched, signature in endorsements:
            signed = b"tally attestation v1\n" + era.cluster + head + u8(vouched) + encoded[ends[0] : ends[vouched]]
            _check_signature(era.membership, seat, signed, signature)
        self._spans = spans[:fewer]

    def wrote(self, table: str, slot: int, leaf: bytes, since: int, changes: Decoder) -> bool:
        """Returns True if the leaf is the row's newest value, and False if no entry has written the row since a state hash."""
        reaches = since <= self.results.size and any(start <= since for start, _ in self._spans)
        require(reaches, "a state hash lies outside its attestation")
        require(slot >> _BRANCH_BITS * _HEIGHT == 0, "a slot is out of range")
        for start, roots in self._spans:
            if table in roots:
                root, has_row = _descend(changes, _HEIGHT, slot, leaf)
                require(root == roots[table], "a row's path does not lead to the attested root")
                if has_row:
                    return True
            if start <= since:
                break
        return False
