"""Turns the fields of any command, as docs/ledger.md gives them, into its bytes."""

import datetime
import re
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.json_format import ParseDict, ParseError
from google.protobuf.message import Message

from ._payment import (
    ENCODING,
    MILLISECOND,
    TRANSFER,
    amounts,
    asset_text,
    in_assets,
    milliseconds,
    name_text,
    optional_name,
    reference_text,
    referenced,
    whole,
)
from .v1.ledger_command_pb2 import LedgerCommand
from .verify.wire import i64, text, u8, u32, u64

OPEN, LEGS, HOLD, POST, VOID, MANDATE, RETURN, LIMIT, FREEZE, CLOSE, RESERVE, NOTE = 1, *range(3, 14)
RUN_LINE, CLOSE_BATCH, POST_OF_PLACER, VOID_OF_PLACER, DEFINE, OPEN_TO_BE_INVITED = 18, 19, 20, 21, 25, 26
_BEGIN_RUN, _BEGIN_MARKED_RUN, _APPROVER, APPROVE, _REJECT, _PREPARE, _SETTLE = 17, 22, 28, 29, 30, 31, 32
_MAX_OPEN, _MAX_LEGS, _MAX_DECIMALS, _MAX_TIMEOUT, _DIGEST = 100_000, 10_000, 18, 366 * 86_400_000, 16
_UNITS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000}
_SPAN = r"([0-9]+(?:\.[0-9]+)?)(ms|s|m|h)"
# Once a resend has to go under a new id, only its reference keeps one of these from taking effect twice, and tells that it has paid.
_NEED_REFERENCE = {"transfer", "legs", "hold", "post", "return", "mandate", "settle"}
_INTEGERS = FieldDescriptor.TYPE_INT64, FieldDescriptor.TYPE_UINT64, FieldDescriptor.TYPE_UINT32


def _plain_fields(fields: Mapping[str, object], message: Any) -> dict[str, object]:
    known = {name: field for field in (message.fields if message else ()) for name in (field.name, field.json_name)}
    return {name: _plain(name, value, known.get(name)) for name, value in fields.items()}


def _plain(name: str, value: object, field: Any) -> object:
    """Refuses a float or a Decimal, and a number such as "12.00" or "1e3". Protobuf would round those, or take them for whole units."""
    match value:
        case Mapping():
            return _plain_fields(value, field and field.message_type)
        case list() | tuple():
            return [_plain(name, each, field) for each in value]
        case str() if field and field.type in _INTEGERS:
            _check(re.fullmatch("-?[0-9]+", value), f"{name} must be a whole number in plain digits, not {value!r}")
            return int(value)
        case datetime.date():
            return value.isoformat()
        case datetime.timedelta():
            return f"{value // MILLISECOND}ms"
        case str() | int() | None:
            return value
    raise TypeError(f"{name} cannot be {value!r}: numbers must be ints")


def read_fields(fields: Mapping[str, object]) -> LedgerCommand:
    try:
        return ParseDict(_plain_fields(fields, LedgerCommand.DESCRIPTOR), LedgerCommand())
    except ParseError as error:
        raise ValueError(str(error)) from None


def _check(condition: object, message: str) -> None:
    if not condition:
        raise ValueError(message)


def _need(m: Message, field: str) -> int:
    _check(m.HasField(field), f"{field} is missing")
    return int(getattr(m, field))


def _amount(m: Message, field: str, least: int) -> bytes:
    return i64(whole(field, _need(m, field), least, 63))


def _date(value: str) -> datetime.date | None:
    if not value:
        return None
    return datetime.date.fromisoformat(value) if len(value) == len("2027-01-05") else datetime.datetime.fromisoformat(value)


def _timeout(value: str) -> bytes:
    total = int(sum(Decimal(number) * _UNITS[unit] for number, unit in re.findall(_SPAN, value)))
    _check(re.fullmatch(f"({_SPAN})+", value) and 0 < total <= _MAX_TIMEOUT, "the timeout must be like 90s or 72h, and at most 366 days")
    return i64(total)


def _digest(value: bytes) -> bytes:
    _check(len(value) in (0, _DIGEST), "a digest has 16 bytes")
    return value or bytes(_DIGEST)


def _amounts(m: Message, amount: str = "amount") -> bytes:
    return amounts(_need(m, "from"), _need(m, "to"), _need(m, amount))


def _leg(m: Any) -> bytes:
    return _amounts(m) + optional_name("the payee", m.payee)


def _cycle(m: Any) -> bytes:
    _check(_need(m, "since") < _need(m, "until"), "the cycle is empty")
    return asset_text(m.asset) + u64(m.since) + u64(m.until)


def _hold(m: Any, own: int, of_placer: int) -> bytes:
    _check(not m.HasField("hold"), "name the hold by its hold_reference, and not by its index")
    hold = u64(0) + reference_text("hold_reference", m.hold_reference)
    return u8(of_placer) + hold + name_text("the placer", m.placer) if m.placer else u8(own) + hold


def _open(m: Any) -> bytes:
    account, count = _need(m, "account"), max(m.count, 1)
    _check(count <= _MAX_OPEN and account + count <= 1 << 64, "the count must be at most 100,000, and stay within the account numbers")
    funded = m.amount or (m.HasField("from") and not m.HasField("amount"))
    funds = u64(_need(m, "from")) + _amount(m, "amount", 1) if funded else bytes(16)
    head = u8(OPEN_TO_BE_INVITED if m.to_be_invited else OPEN) + u64(account) + u32(count) + u8(m.issuing)
    return head + funds + optional_name("the owner", m.owner) + asset_text(m.asset)


def _operation(kind: str | None, m: Any) -> bytes:
    match kind:
        case "open":
            return _open(m)
        case "transfer":
            return in_assets(u8(TRANSFER) + _leg(m), m.asset)
        case "legs":
            _check(0 < len(m.transfers) <= _MAX_LEGS, "a command has 1 to 10,000 legs")
            return in_assets(u8(LEGS) + u32(len(m.transfers)) + b"".join(map(_leg, m.transfers)), *(leg.asset for leg in m.transfers))
        case "hold":
            return in_assets(u8(HOLD) + _leg(m) + _timeout(m.timeout), m.asset)
        case "post":
            return in_assets(_hold(m, POST, POST_OF_PLACER) + _amount(m, "amount", 1), m.asset)
        case "void":
            return _hold(m, VOID, VOID_OF_PLACER)
        case "mandate":
            return in_assets(u8(MANDATE) + u64(_need(m, "account")) + name_text("the name", m.name) + _amount(m, "limit", 0), m.asset)
        case "return":
            payment = name_text("the submitter", m.submitter) + reference_text("payment_reference", m.payment_reference)
            payment += i64(milliseconds(_date(m.payment_date))) + _amounts(m, "paid")
            return in_assets(u8(RETURN) + payment + _amount(m, "amount", 1), m.asset)
        case "limit":
            return in_assets(u8(LIMIT) + u64(_need(m, "account")) + _amount(m, "credit", 0), m.asset)
        case "freeze" | "unfreeze":
            return u8(FREEZE) + u64(_need(m, "account")) + u8(kind == "freeze")
        case "close":
            return u8(CLOSE) + u64(_need(m, "account"))
        case "reserve" | "release":
            _check(_need(m, "first") <= _need(m, "last"), "the range's first number is above its last")
            return u8(RESERVE) + u64(m.first) + u64(m.last) + optional_name("the owner", m.owner) + u8(kind == "release")
        case "define":
            _check(_need(m, "decimals") <= _MAX_DECIMALS, "an asset has at most 18 decimals")
            return u8(DEFINE) + asset_text(m.asset) + u8(m.decimals)
        case "approver":
            removes = not (m.name or m.HasField("threshold") or m.timeout)
            rule = bytes(20) if removes else name_text("the approver", m.name) + _amount(m, "threshold", 0) + _timeout(m.timeout)
            return u8(_APPROVER) + u64(_need(m, "account")) + rule
        case "prepare":
            _check(len(m.transfers) <= _MAX_LEGS and not any(t.payee or t.asset for t in m.transfers), "a cycle has up to 10,000 bare legs")
            return u8(_PREPARE) + _cycle(m) + u32(len(m.transfers)) + b"".join(map(_amounts, m.transfers))
        case "settle":
            return u8(_SETTLE) + _cycle(m) + u64(_need(m, "prepared"))
        case "reject":
            return u8(_REJECT) + u64(_need(m, "entry"))
        case "opaque":
            return u8(NOTE) + text(m)
        case "begin_run":
            run = reference_text("the batch", m.batch) + u64(m.run) + _digest(m.paid) + _digest(m.file) + u32(m.lines) + u64(m.waived)
            return u8(_BEGIN_MARKED_RUN) + run + u64(m.compared) + u64(m.asked) if m.compared or m.asked else u8(_BEGIN_RUN) + run
        case "close_batch":
            return u8(CLOSE_BATCH) + reference_text("the batch", m.batch)
    raise ValueError("it needs one of the commands of docs/ledger.md, such as open or transfer")


def encode_command(c: LedgerCommand) -> bytes:
    kind, named = c.WhichOneof("kind"), c.HasField("reference")
    command = _operation(kind, kind and getattr(c, kind))
    _check(not c.HasField("line"), "only entries of earlier versions have a line")
    _check(named or kind not in _NEED_REFERENCE, f"{kind} needs a reference, so that it is safe to send again")
    _check(named or not c.open.amount, "an open with an amount needs a reference, so that it is safe to send again")
    _check(named or not c.after, "after needs a reference")
    _check(kind not in ("begin_run", "close_batch") or not (named or c.HasField("run_line")), f"{kind} takes no reference and is no line")
    if named:
        command = referenced(c.reference.text, _date(c.reference.date), c.after) + command
    if c.HasField("approve"):
        _check(named and not c.after and not c.HasField("run_line"), "approve needs a reference, names no refusal and is no line")
        command = u8(APPROVE) + u64(_need(c.approve, "entry")) + name_text("the submitter", c.approve.submitter) + command[1:]
    if c.HasField("run_line"):
        _check(not c.after, "a line of a batch names no refusal")
        command = u8(RUN_LINE) + u64(c.run_line.run) + u32(c.run_line.turn) + u32(c.run_line.place) + command
    return u8(ENCODING) + command
