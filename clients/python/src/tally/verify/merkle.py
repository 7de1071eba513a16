"""RFC 6962 trees. A path is a proof's hashes, end to end."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .wire import HASH, Decoder, fixed, require, sha256


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1", left, right)


def join(hashes: Iterable[bytes]) -> bytes:
    return b"".join(map(fixed, hashes))


def climb(digest: bytes, index: int, size: int, path: bytes) -> bytes:
    """Returns the root that an inclusion proof leads to."""
    require(index < size, "an index is past the end of its tree")
    siblings, last = Decoder(path), size - 1
    while last:
        if index & 1:
            digest = node(siblings.raw(HASH), digest)
        elif index != last:
            digest = node(digest, siblings.raw(HASH))
        index, last = index >> 1, last >> 1
    siblings.end()
    return digest


class Merkle(NamedTuple):
    """A tree, of which only the size and the root are known."""

    size: int
    root: bytes

    def _check_root(self, reached: bytes) -> None:
        require(reached == self.root, "a proof does not lead to the signed root")

    def check_inclusion(self, leaf: bytes, index: int, path: bytes) -> None:
        self._check_root(climb(leaf, index, self.size, path))

    def check_joint(self, leaves: Sequence[tuple[int, bytes]], proof: bytes) -> list[bytes]:
        """Checks the joint proof of some indexes with their leaves, and returns each one's own path."""
        indexes = [index for index, _ in leaves]
        require(indexes == sorted(indexes) and indexes[-1] < self.size, "the indexes of a joint proof are out of order")
        hashes, paths = Decoder(proof), [b""] * len(leaves)

        def root(first: int, last: int, start: int, end: int) -> bytes:
            if first == last:
                return hashes.raw(HASH)
            if end - start == 1:
                require(len(set(leaves[first:last])) == 1, "two entries have one index")
                return leaves[first][1]
            middle = start + (1 << (end - start - 1).bit_length() - 1)
            split = bisect_left(indexes, middle, first, last)
            left, right = root(first, split, start, middle), root(split, last, middle, end)
            for i in range(first, last):
                paths[i] += right if i < split else left
            return node(left, right)

        self._check_root(root(0, len(leaves), 0, self.size))
        hashes.end()
        return paths

    def check_prefix(self, old: "Merkle", path: bytes) -> None:
        """Checks a consistency proof: that this tree starts with an older one."""
        require(old.size <= self.size, "a prefix is longer than its tree")
        if old.size in (0, self.size):
            require(not path and old.root == (self.root if old.size else sha256()), "a prefix has another root")
            return
        index, last, siblings = old.size - 1, self.size - 1, Decoder(path)
        while index & 1:
            index, last = index >> 1, last >> 1
        prefix = whole = siblings.raw(HASH) if index else old.root
        while last:
            if index & 1:
                left = siblings.raw(HASH)
                prefix, whole = node(left, prefix), node(left, whole)
            elif index != last:
                whole = node(whole, siblings.raw(HASH))
            index, last = index >> 1, last >> 1
        siblings.end()
        old._check_root(prefix)
        self._check_root(whole)

    def check_range(self, first: int, frontier: Iterable[bytes], leaves: Sequence[bytes], path: bytes) -> None:
        """Checks that some leaves lie in this tree from an index on."""
        peaks = list(map(fixed, frontier))
        require(leaves and len(peaks) == first.bit_count(), "a range is empty or has a malformed frontier")
        for index, digest in enumerate(leaves, first):
            while index & 1:
                index, digest = index >> 1, node(peaks.pop(), digest)
            peaks.append(digest)
        prefix = peaks.pop()
        while peaks:
            prefix = node(peaks.pop(), prefix)
        self.check_prefix(Merkle(first + len(leaves), prefix), path)


class Neighbours:
    """Checks many leaves of one tree. It stops at the first node that an earlier path has proved, so a neighbour takes a hash or two."""

    def __init__(self, tree: Merkle) -> None:
        self._size = tree.size
        self._proved = {((tree.size - 1).bit_length(), 0): tree.root}  # by level and position

    def check(self, digest: bytes, index: int, path: bytes) -> None:
        require(index < self._size, "an index is past the end of its tree")
        siblings, level, last, met = Decoder(path), 0, self._size - 1, {}
        while (level, index) not in self._proved:
            met[level, index] = digest
            if index & 1 or index != last:
                sibling = met[level, index ^ 1] = siblings.raw(HASH)
                digest = node(sibling, digest) if index & 1 else node(digest, sibling)
            level, index, last = level + 1, index >> 1, last >> 1
        require(digest == self._proved[level, index], "a proof does not lead to the signed root")
        self._proved.update(met)
