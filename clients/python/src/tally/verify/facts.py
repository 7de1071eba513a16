"""The proofs of facts in an answer of tally-join/1, which are JSON."""

from typing import Any, NamedTuple

from google.protobuf.json_format import ParseDict

from ..v1.common_pb2 import StateProof
from .certificate import Certificate
from .genesis import membership_of
from .merkle import join
from .state import State
from .trust import Handover, Trust
from .wire import from_base64


class Fact(NamedTuple):
    type: int
    key: str
    value: bytes


def _path(hashes: Any) -> bytes:
    return join([from_base64(each) for each in hashes or ()])


def _state(trust: Trust, proof: Any) -> State:
    state, layout = proof["state"], dict(proof["layout"])
    layout["time_ms"] = layout.pop("time")
    roots = {"size": state["size"], "log_root": state["log"], "results_root": state["results"], "machine_hash": state["machine"]}
    fields = roots | {"witnesses": proof["witnesses"], "certificate": proof["certificate"], "layout": layout}
    return State.hashed(trust, ParseDict(fields, StateProof(), ignore_unknown_fields=True))


def proved_facts(trust: Trust, answer: Any) -> list[Fact]:
    """Follows the answer's handovers, and checks each of its rows. One that is malformed may raise any error."""
    for each in answer.get("handovers", ()):
        trust.follow(Handover(Certificate.parse(each["certificate"]), membership_of(each["membership"]), _path(each["proof"])))
    facts = []
    for proof in answer.get("proofs", ()):
        row = proof["fact"]
        fact = Fact(row["type"], row["key"], from_base64(row["value"] or ""))
        _state(trust, proof["state"]).check_fact(fact.type, fact.key, row["index"], fact.value, proof["place"], _path(proof["path"]))
        facts.append(fact)
    return facts
