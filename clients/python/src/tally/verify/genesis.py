"""A cluster's genesis.json, the only thing that a client trusts."""

import json
import struct
from typing import Any, NamedTuple

from ..v1.common_pb2 import Entry
from .certificate import Certificate, Tail
from .leaves import entry_leaf, is_thin
from .membership import Membership, Seat
from .wire import ProofError, fixed, from_base64, i64, require, sha256, sized, text, u32, u64


class Era(NamedTuple):
    """A membership, the cluster that it signs for, and the first index that it certifies."""

    cluster: bytes
    start: int
    membership: Membership

    def recertifies(self) -> bool:
        """Whether it is a founding's, and holds only entries that the cluster before it is proved to have certified."""
        return self.cluster.startswith(b"carried\n" + self.membership.seats[0].key[:4])


def membership_of(fields: Any) -> Membership:
    seats = (Seat(s["name"], s["address"], s["identity"], s["generation"], from_base64(s["key"])) for s in fields["seats"])
    return Membership(fields["epoch"], tuple(seats)).checked()


class Genesis:
    def __init__(self, file: str) -> None:
        self.eras: list[Era] = []
        self.base: Tail | None = None  # what a successor continues from
        self._lost_attachments: list[tuple[int, int]] = []
        try:
            fields = json.loads(file)
            require(fields["version"] == 1, "the genesis has a version that this client does not know")
            self.machine: str = fields["machine"]
            first = membership_of(fields["membership"])
            terms = fixed(from_base64(fields["nonce"])) + text(self.machine) + text(fields["issuer"]) + i64(fields["horizon_ms"])
            base = b"\1" + self._read_base(fields["base"]) if "base" in fields else b"\0"
            cluster = sha256(b"tally genesis\n", u32(1), terms, sized(first.encode()), base)
        except (ValueError, KeyError, TypeError, AttributeError, struct.error) as error:
            raise ProofError(f"the genesis is malformed: {error!r}") from error
        self.cluster = cluster.hex()
        self.eras.append(Era(cluster, self.base.log.size if self.base else 0, first))
        require(all(era.membership.epoch == i for i, era in enumerate(self.eras)), "the genesis lists its epochs out of order")

    def _read_base(self, fields: Any) -> bytes:
        self.eras = [Era(bytes.fromhex(era["cluster"]), era["start"], membership_of(era["membership"])) for era in fields["eras"]]
        self.base = Certificate.parse(fields["certificate"]).tail
        lost = self._lost_attachments = [(each["first"], each["last"]) for each in fields.get("lost_attachments", ())]
        eras = b"".join(fixed(era.cluster) + u64(era.start) + sized(era.membership.encode()) for era in self.eras)
        ranges = u32(len(lost)) + b"".join(u64(first) + u64(last) for first, last in lost) if lost else b""
        return u32(len(self.eras)) + eras + self.base.encode() + ranges

    def inherited_from(self, ancestor: str) -> int | None:
        """How many entries this cluster is known to have inherited from another, or None if that is no ancestor."""
        end = max((after for after, era in enumerate(self.eras[:-1], 1) if era.cluster.hex() == ancestor), default=0)
        return self.eras[end + self.eras[end].recertifies()].start if end else None

    def full_leaf(self, entry: Entry) -> bytes:
        """Hashes an entry whose attachment was asked for. Only a successor may have lost that."""
        if is_thin(entry):
            require(any(first <= entry.index <= last for first, last in self._lost_attachments), "an entry lacks its attachment")
        return entry_leaf(entry)
