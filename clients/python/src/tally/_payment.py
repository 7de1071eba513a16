"""The bytes of a payment, as spec/ledger-formats.md gives them."""

import datetime
import re

from .verify.wire import i64, sized, text, u8, u64

EPOCH = datetime.datetime.fromtimestamp(0, datetime.UTC)
MILLISECOND = datetime.timedelta(milliseconds=1)
_UNDATED = -62_135_596_800_000
_REFERENCE = re.compile(rb"(?! )[^\x00-\x1f\x7f]{1,128}(?<! )")
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")
_ASSET = re.compile(r"[A-Z0-9]{0,12}")
TRANSFER, REFERENCED, RETRY, IN_ASSETS = 2, 14, 23, 24
ENCODING = 2


def whole(what: str, value: int, least: int = 0, bits: int = 64) -> int:
    """Refuses a float or a Decimal, which may have been rounded, or be in another unit."""
    if not isinstance(value, int) or isinstance(value, bool):
        raise TypeError(f"{what} must be an int, and is {value!r}")
    if not least <= value < 1 << bits:
        raise ValueError(f"{what} must be from {least} to 2**{bits} - 1, and is {value}")
    return value


def milliseconds(date: datetime.date | None) -> int:
    if date is None:
        return _UNDATED
    time = date if isinstance(date, datetime.datetime) else datetime.datetime.combine(date, datetime.time(), datetime.UTC)
    if time.utcoffset() is None:
        raise ValueError("the date needs a time zone, or a resend from another host would have another date")
    if time - EPOCH < MILLISECOND:
        raise ValueError("the date must be after the start of 1970")
    return (time - EPOCH) // MILLISECOND


def reference_text(what: str, value: str) -> bytes:
    encoded = str.encode(value)
    if not _REFERENCE.fullmatch(encoded):
        raise ValueError(f"{what} must have 1 to 128 bytes, no control character, and no space at either end")
    return sized(encoded)


def name_text(what: str, value: str) -> bytes:
    if not _NAME.fullmatch(value):
        raise ValueError(f"{what} must be a name of 1 to 64 letters, digits and . _ @ -")
    return text(value)


def optional_name(what: str, value: str) -> bytes:
    return name_text(what, value) if value else text(value)


def asset_text(asset: str) -> bytes:
    if not _ASSET.fullmatch(asset):
        raise ValueError("the asset must be up to 12 capital letters and digits, such as EUR")
    return text(asset)


def amounts(source: int, target: int, amount: int) -> bytes:
    if whole("an account", source) == whole("an account", target):
        raise ValueError("a payment needs two different accounts")
    return u64(source) + u64(target) + i64(whole("the amount", amount, 1, 63))


def in_assets(operation: bytes, *assets: str) -> bytes:
    return u8(IN_ASSETS) + operation + b"".join(map(asset_text, assets)) if any(assets) else operation


def referenced(reference: str, date: datetime.date | None, after: int) -> bytes:
    """Gives what stands before the operation."""
    head = u8(RETRY) + u64(after) if whole("after", after) else u8(REFERENCED)
    return head + reference_text("the reference", reference) + i64(milliseconds(date))


def encode_payment(
    source: int, target: int, amount: int, reference: str, date: datetime.date | None, payee: str, asset: str, after: int
) -> bytes:
    transfer = u8(TRANSFER) + amounts(source, target, amount) + optional_name("the payee", payee)
    return u8(ENCODING) + referenced(reference, date, after) + in_assets(transfer, asset)
