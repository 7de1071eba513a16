"""The leaf hashes of entries and of their results."""

import re

from ..v1.common_pb2 import Entry, Stamp
from ..v1.submit_pb2 import Confirmation
from .wire import SALT, fixed, i64, require, sha256, sized, u8, u32

MAX_PAYLOAD = 1 << 20
MAX_NAME = 64


def parse_id(value: str) -> bytes:
    require(re.fullmatch(r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}", value), "an id is not a UUID")
    return bytes.fromhex(value.replace("-", ""))


def digest_of(attachment: bytes) -> bytes:
    return u32(len(attachment)) + sha256(attachment)


def leaf(id: bytes, kind: int, submitter: str, command: bytes, attachment_digest: bytes = digest_of(b"")) -> bytes:
    """Hashes an entry that is known to be within the limits."""
    name = submitter.encode()
    return sha256(b"\0\1", id, u8(kind), u8(len(name)), name, sized(command), attachment_digest)


def is_thin(entry: Entry) -> bool:
    return not entry.attachment and entry.attachment_size != 0


def entry_leaf(entry: Entry) -> bytes:
    """Hashes an entry that a node sent, with or without its attachment."""
    payload = len(entry.command) + (len(entry.attachment) or entry.attachment_size)
    require(len(entry.submitter.encode()) <= MAX_NAME and payload <= MAX_PAYLOAD and 0 <= entry.kind < 256, "an entry is over a limit")
    digest = u32(entry.attachment_size) + fixed(entry.attachment_hash) if is_thin(entry) else digest_of(entry.attachment)
    return leaf(parse_id(entry.id), entry.kind, entry.submitter, entry.command, digest)


def result_hash(salt: bytes, result: bytes) -> bytes:
    return sha256(fixed(salt, SALT), result)


def stamped_leaf(time_ms: int, hashed_result: bytes, lines: int, lines_root: bytes) -> bytes:
    return sha256(b"\2", i64(time_ms), fixed(hashed_result), u32(lines), fixed(lines_root))


def result_leaf(result: bytes, stamp: Stamp | Confirmation | None) -> bytes:
    """An entry from before the switch has no stamp."""
    if stamp is None:
        return sha256(b"\0", result)
    return stamped_leaf(stamp.time_ms, result_hash(stamp.salt, result), stamp.lines, stamp.lines_root)


def stamp_of(entry: Entry) -> Stamp | None:
    return entry.stamp if entry.HasField("stamp") else None
