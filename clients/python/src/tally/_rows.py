"""Reads the ledger's proved rows, as spec/ledger-formats.md lays them out."""

from collections.abc import Sequence
from dataclasses import dataclass

from .v1.proof_pb2 import RowProof
from .verify.state import State
from .verify.wire import HASH, Decoder, require


@dataclass(frozen=True, slots=True)
class Balance:
    """An account as two voters have agreed that it stood."""

    account: int
    owner: str
    asset: str
    balance: int
    held: int  # the part of the balance that holds have reserved
    credit: int  # how far the rest may go negative
    issuing: bool
    frozen: bool
    closed: bool
    last_index: int  # the newest entry that touched the account
    verified_index: int  # The balance reflects exactly the entries below this.
    branch: str = ""  # the address of the owner's own branch, if this is its word and no proof was checked here


def _used(row: bytes) -> bytes:
    """A free slot is all zeros, and would otherwise pass for account 0."""
    require(any(row), "a row is free, or has no proof")
    return row


def _short_text(row: bytes, at: int) -> str:
    d = Decoder(row, at)
    return d.raw(d.u8()).decode(errors="replace")


def read_account(number: int, proofs: Sequence[RowProof], state: State) -> Balance | None:
    """Returns None if the account is proved not to be open."""
    require(proofs, "nothing proves the account or its absence")
    rows = {(proof.table, proof.slot + 1): state.check_row(proof) for proof in proofs}  # A slot in a row counts from 1.
    table, row = proofs[0].table, _used(proofs[0].row)
    if table != "accounts":
        require(_shows_absent(table, row, number), "the proof of absence is not about this account")
        return None
    d = Decoder(row)
    require(d.u64() == number, "the row is another account's")
    last, balance, terms, extras = d.u64(), d.i64(), _used(rows.get(("terms", d.u32()), b"")), d.u32()
    d = Decoder(_used(rows.get(("extras", extras), b"")) if extras else bytes(64), 16)
    held, credit, status = d.i64(), d.i64(), d.u8()
    owner, asset = _short_text(terms, 32), _short_text(terms, 17)
    return Balance(number, owner, asset, balance, held, credit, terms[16] == 1, status == 1, status == 2, last, state.size)


def read_owner(proof: RowProof, state: State) -> tuple[str, bytes]:
    """Returns an owner's name, and the hash over all that has happened to its accounts."""
    require(proof.table == "owners", "an owner's row is of another table")
    row = _used(state.check_row(proof))
    return _short_text(row, 24 + HASH), row[24 : 24 + HASH]


def _shows_absent(table: str, row: bytes, number: int) -> bool:
    d = Decoder(row)
    first, last, count = d.u64(), d.skip(8).u64(), d.u8()
    if not first <= number <= last:
        return False
    if table != "numbers":
        return table == "gaps" and count == 1
    numbers, slots = Decoder(row, 32), Decoder(row, 32 + 40 * 8)
    for _ in range(count):
        listed, ends_run = numbers.u64(), slots.u32() >> 31
        if listed >= number:
            return listed != number and not ends_run
    return True
