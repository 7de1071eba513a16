"""The big-endian fields that Tally hashes and signs."""

import base64
import hashlib
import struct

HASH = 32
SALT = 16

u8, u32, u64, i64 = (struct.Struct(form).pack for form in (">B", ">I", ">Q", ">q"))


class ProofError(Exception):
    """What a node sent is malformed, or its proof does not hold."""


class RetiredError(ProofError):
    """A retired membership signed it. An honest node sends such a proof while it is behind."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise ProofError(message)


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def sized(value: bytes) -> bytes:
    return u32(len(value)) + value


def text(value: str) -> bytes:
    return sized(value.encode())


def fixed(value: bytes, size: int = HASH) -> bytes:
    """A field of another size would let bytes move between it and its neighbour."""
    require(len(value) == size, "a hash or a salt has the wrong length")
    return value


def to_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def from_base64(value: str) -> bytes:
    """Takes only the one spelling that to_base64 gives."""
    decoded = base64.b64decode(value)
    require(to_base64(decoded) == value, "a value is not in standard base64")
    return decoded


class Decoder:
    """Reads fields from bytes that anybody may have made."""

    def __init__(self, data: bytes, position: int = 0) -> None:
        self._data = data
        self.position = position

    def raw(self, size: int) -> bytes:
        self.position += size
        require(self.position <= len(self._data), "a value is cut short")
        return self._data[self.position - size : self.position]

    def skip(self, size: int) -> "Decoder":
        self.raw(size)
        return self

    def u8(self) -> int:
        return self.raw(1)[0]

    def u32(self) -> int:
        return int.from_bytes(self.raw(4))

    def u64(self) -> int:
        return int.from_bytes(self.raw(8))

    def i64(self) -> int:
        return int.from_bytes(self.raw(8), signed=True)

    def varint(self, bits: int = 64) -> int:
        value = 0
        for shift in range(0, bits, 7):
            byte = self.u8()
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value >> bits == 0:
                return value
        raise ProofError("a varint is too long")

    def zigzag(self) -> int:
        value = self.varint()
        return value >> 1 ^ -(value & 1)

    def sized(self) -> bytes:
        return self.raw(self.u32())

    def text(self) -> str:
        try:
            return self.sized().decode()
        except UnicodeDecodeError as error:
            raise ProofError("a text is not UTF-8") from error

    def version(self) -> "Decoder":
        require(self.u8() == 1, "a value has a version that this client does not know")
        return self

    def has_more(self) -> bool:
        return self.position < len(self._data)

    def end(self) -> None:
        require(not self.has_more(), "bytes follow the end of a value")
