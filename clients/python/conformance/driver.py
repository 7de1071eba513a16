"""Lets the conformance suite use the Python client, as clients/conformance/README.md describes."""

import asyncio
import json
import sys
from base64 import b64decode
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from time import monotonic
from typing import Any

from google.protobuf.json_format import MessageToDict
from tally.v1.ledger_command_pb2 import LedgerCommand

import tally
from tally.v1 import common_pb2, log_pb2, proof_pb2
from tally.verify.certificate import Certificate
from tally.verify.genesis import Genesis
from tally.verify.leaves import entry_leaf
from tally.verify.merkle import Merkle
from tally.verify.state import State, check_tail
from tally.verify.trust import Trust
from tally.verify.wire import ProofError, to_base64

KINDS: dict[type[Exception], str] = {
    tally.RefusedError: "refused",
    tally.WaitingError: "waiting",
    tally.RetryableError: "retry",
    tally.UnknownOutcomeError: "unknown",
    tally.UnverifiedError: "unverified",
    ValueError: "invalid",
    FileNotFoundError: "invalid",
}
handles: dict[str, Any] = {}


class Request(dict[str, Any]):
    """The suite leaves out what is zero or empty."""

    def __missing__(self, name: str) -> str:
        return ""

    def number(self, name: str) -> int:
        return int(self[name] or 0)

    def raw(self, name: str) -> bytes:
        return b64decode(self[name])


def state_of(r: Request, trust: Trust) -> State:
    hashed = State.hashed(trust, common_pb2.StateProof.FromString(r.raw("state")))
    return State.attested(trust, r.raw("attestation")).over(hashed) if r["attestation"] else hashed


def check(r: Request) -> str:
    trust, proof, index = Trust(Genesis(r["genesis"])), r.raw("proof"), r.number("index")
    for handover in r["handovers"]:
        trust.advance(b64decode(handover))
    match r["type"]:
        case "cluster":
            return trust.genesis.cluster
        case "leaf":
            return to_base64(entry_leaf(common_pb2.Entry.FromString(proof)))
        case "receipt":
            receipt = log_pb2.SubmitResponse.FromString(proof)
            trust.check_entry(receipt.entry, Certificate.parse(receipt.certificate))
        case "consistency":
            Merkle(r.number("size"), r.raw("root")).check_prefix(Merkle(r.number("old_size"), r.raw("old_root")), proof)
        case "state":
            State.hashed(trust, common_pb2.StateProof.FromString(proof))
        case "attestation":
            State.attested(trust, proof)
        case "row":
            state_of(r, trust).check_row(proof_pb2.RowProof.FromString(proof))
        case "outcome":
            outcome = proof_pb2.OutcomeProof.FromString(proof)
            state_of(r, trust).check_result(index, outcome.result, outcome.stamp if outcome.HasField("stamp") else None, outcome.path)
        case "line":
            line = proof_pb2.LineProof.FromString(proof)
            state_of(r, trust).check_line(index, line, line.path)
        case "fact":
            state_of(r, trust).check_fact(r.number("fact_type"), r["key"], index, r.raw("value"), r.number("place"), proof)
        case "tail":
            check_tail(trust, log_pb2.TailResponse.FromString(proof))
        case "barrier":
            trust.check_barrier(r.raw("challenge"), log_pb2.BarrierResponse.FromString(proof))
        case other:
            raise NotImplementedError(other)
    return ""


def payment(r: Request) -> dict[str, Any]:
    date = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=r.number("date_ms")) if r["date_ms"] else None
    numbers = dict(source=r.number("from"), target=r.number("to"), amount=r.number("amount"), after=r.number("after"))
    return dict(numbers, date=date, payee=r["payee"], asset=r["asset"], memo=r["memo"])


def exact(**fields: Any) -> dict[str, Any]:
    return {name: str(value) if type(value) is int else value for name, value in fields.items()}


def describe(m: tally.Movement) -> dict[str, Any]:
    line = exact(account=m.account, time_ms=round(m.time.timestamp() * 1000), change=m.change, balance=m.balance, held=m.held)
    return line | exact(
        hidden=m.hidden, submitter=m.submitter, requester=m.requester, reference=m.reference, counterparty=m.counterparty, memo=m.memo
    )


async def load(client: tally.Tally, r: Request) -> list[int]:
    waits, room, fields = [-1] * r.number("count"), asyncio.Semaphore(r.number("window")), payment(r)
    start, gap = monotonic(), r.number("gap_ns") / 1e9

    async def pay(i: int) -> None:
        with suppress(tally.TallyError):
            await client.pay(reference=f"{r['reference']}{i}", **fields)
            waits[i] = int((monotonic() - start - i * gap) * 1e6)
        room.release()

    async with asyncio.TaskGroup() as tasks:
        for i in range(len(waits)):
            if (early := start + i * gap - monotonic()) > 0 or i % 1000 == 0:
                await asyncio.sleep(early)
            await room.acquire()
            tasks.create_task(pay(i))
    return waits


async def run(r: Request) -> dict[str, Any]:
    handle: Any = handles.get(r["handle"])
    match r["op"]:
        case "check":
            return {"text": check(r)}
        case "connect":
            handles[r["id"]] = tally.Tally(r["folder"], timeout=r.number("timeout_ms") / 1000)
        case "pay" | "execute":
            id = r["under"] or None
            if r["op"] == "pay":
                receipt = await handle.pay(reference=r["reference"], id=id, **payment(r))
            else:
                fields = json.loads(r["fields"]) if r["fields"] else MessageToDict(LedgerCommand.FromString(r.raw("command")))
                receipt = await handle.execute(fields, id=id)
            return exact(index=receipt.index, duplicate=receipt.duplicate, text=receipt.to_json() if r["file"] else "")
        case "approve":
            waiting = {w.entry: w for w in await handle.approvals()}
            receipt = await handle.approve(waiting[r.number("index")]) if r["index"] else None
            listed = (f"{w.entry} {w.submitter} {w.approver} {round(w.expires.timestamp() * 1000)};" for w in waiting.values())
            return exact(index=receipt.index if receipt else 0, text="".join(listed))
        case "balance":
            b = await handle.balance(r.number("account"), min_index=r.number("min_index") or None)
            account = exact(number=b.account, owner=b.owner, asset=b.asset, balance=b.balance, held=b.held, credit=b.credit)
            account |= exact(issuing=b.issuing, frozen=b.frozen, closed=b.closed, last=b.last_index)
            return exact(index=b.verified_index, account=account, text=b.branch)
        case "history":
            movements = handle.history(r.number("account"), since=r.number("index"), min_index=r.number("min_index") or None)
            return {"movements": [describe(m) async for m in movements]}
        case "asset":
            asset = await handle.asset(r.number("account"))
            return exact(text=asset.code, decimals=asset.decimals)
        case "follow":
            handles[r["id"]] = handle.follow(map(int, r["accounts"]), r["cursor"])
        case "next":
            posting = await anext(handle)
            return exact(index=posting.index, text=posting.cursor, movements=[describe(m) for m in posting.movements])
        case "load":
            return {"waits_us": await load(handle, r)}
        case "close":
            await (handle.close() if isinstance(handle, tally.Tally) else handle.aclose())
        case other:
            raise NotImplementedError(other)
    return {}


async def serve(r: Request) -> None:
    try:
        answer = await run(r)
    except Exception as error:
        kinds: dict[type[Exception], str] = {ProofError: "unverified"} if r["op"] == "check" else KINDS
        kind = next((name for base, name in kinds.items() if isinstance(error, base)), "bug")
        answer = {"error": kind, "code": getattr(error, "code", ""), "text": getattr(error, "id", None), "message": repr(error)}
        if isinstance(error, tally.RefusedError) and error.receipt:
            answer["index"] = str(error.receipt.index)
        if isinstance(error, tally.WaitingError):
            answer["index"] = str(error.entry)
    print(json.dumps(answer | {"id": r["id"]}), flush=True)


async def main() -> None:
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            tasks.create_task(serve(Request(json.loads(line))))


asyncio.run(main())
