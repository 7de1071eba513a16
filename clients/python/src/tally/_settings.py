"""A user's connection.json."""

import json
import re
from pathlib import Path

from .verify.genesis import Genesis
from .verify.wire import ProofError, require

_REQUIRED = {"version", "genesis", "credential", "ca"}


def _is_address(address: str) -> bool:
    parts = re.fullmatch(r"([][A-Za-z0-9._:%-]+):([0-9]{1,5})", address)
    return bool(parts and parts[1].encode("idna") and 0 < int(parts[2]) < 1 << 16)  # Dialling a bad one raises no OSError.


def _addresses(value: object) -> list[str]:
    if not isinstance(value, list) or not all(map(_is_address, value)):
        raise ValueError(f"{value} is not a list of addresses like host:port")
    return list(dict.fromkeys(value))


class Settings:
    def __init__(self, place: Path) -> None:
        """Reads the file, or the one in a folder."""
        file = (place / "connection.json" if place.is_dir() else place).absolute()
        try:
            fields = dict(json.loads(file.read_bytes()))
            odd = (fields.keys() - {"proxy", "learners", "voters", "branches"}) ^ _REQUIRED
            require(not odd, f"these fields are unknown or missing: {sorted(odd)}")
            require(fields["version"] == 1, "this client reads only version 1")
            self.genesis = Genesis((file.parent / fields["genesis"]).read_text("utf-8-sig"))
            require(self.genesis.machine == "ledger", f"the cluster runs the state machine {self.genesis.machine}, and not the ledger")
            self.credential: Path = file.parent / fields["credential"]
            self.ca: Path = file.parent / fields["ca"]
            self.proxy: str = fields.get("proxy", "")
            proxy = re.fullmatch(r"socks5://(?:.*@)?([^/]+)/?", self.proxy)
            require(not self.proxy or (proxy and _is_address(proxy[1])), "the proxy must look like socks5://host:port")
            self.learners, self.voters = _addresses(fields.get("learners") or []), _addresses(fields.get("voters") or [])
            self.branches = _addresses(fields.get("branches") or [])
        except (ValueError, TypeError, ProofError) as error:
            raise ValueError(f"{file}: {error}") from error
