"""The CAs whose certificates count. They only move forwards, by the rule of pki.Trust.Then in Go."""

import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import NameOID

from .verify.wire import from_base64

_Certificates = tuple[x509.Certificate, ...]


def _part(name: x509.Name, kind: x509.ObjectIdentifier) -> str:
    return ",".join(str(each.value) for each in name.get_attributes_for_oid(kind))


def _counted(prefix: str, part: str) -> int:
    return int(found[1]) if (found := re.match(prefix + r" (\d+)", part)) else 0


def generation(name: x509.Name) -> int:
    """Gives that of the issuing CA with this name, or zero for a root."""
    return _counted("Tally issuing CA", _part(name, NameOID.ORGANIZATIONAL_UNIT_NAME))


def _number(authority: x509.Certificate) -> int:
    """Counts rotations from 1. It is zero for a CA that Tally did not make."""
    return generation(authority.subject) or _counted("Tally CA", _part(authority.subject, NameOID.COMMON_NAME))


def _lineage(authorities: _Certificates) -> str:
    return _part(authorities[0].subject, NameOID.ORGANIZATION_NAME)


def _later(known: _Certificates, given: _Certificates) -> _Certificates:
    if not known or not given or _lineage(known) != _lineage(given):
        return given or known
    oldest_known, newest_given = min(map(_number, known)), max(map(_number, given))
    return (*(each for each in given if not 0 < _number(each) < oldest_known), *(each for each in known if _number(each) > newest_given))


class Authorities(NamedTuple):
    roots: _Certificates = ()
    issuers: _Certificates = ()

    @staticmethod
    def of(certificates: Iterable[x509.Certificate]) -> "Authorities":
        listed = tuple(certificates)
        for each in listed:
            if not any(isinstance(extension.value, x509.BasicConstraints) and extension.value.ca for extension in each.extensions):
                raise ValueError(f"the certificate of {each.subject.rfc4514_string()} is not an authority's")
        issuers = tuple(each for each in listed if generation(each.subject))
        return Authorities(tuple(each for each in listed if each not in issuers), issuers)

    @staticmethod
    def stored(trust: Any) -> "Authorities":
        """Reads the form that trust has in the log and in trust.json."""
        if trust["version"] != 1:
            raise ValueError(f"this client reads trust of version 1, and this is of version {trust['version']}")
        return Authorities.of(x509.load_der_x509_certificate(from_base64(each)) for each in trust.get("authorities", ()))

    def then(self, given: "Authorities") -> "Authorities":
        """What is given may be older. A retired CA stays retired, and one that is newer than all given stays trusted."""
        return Authorities(_later(self.roots, given.roots), _later(self.issuers, given.issuers))

    def is_foreign_to(self, other: "Authorities") -> bool:
        return bool(self.roots and other.roots) and _lineage(self.roots) != _lineage(other.roots)

    def pem(self) -> str:
        return "".join(each.public_bytes(Encoding.PEM).decode() for each in self.roots + self.issuers)

    def check(self, certificate: x509.Certificate) -> None:
        """Demands that one of them has signed the certificate itself, under its exact name."""
        for authority in self.roots + self.issuers:
            with suppress(ValueError, TypeError, InvalidSignature):
                certificate.verify_directly_issued_by(authority)
                return
        raise ConnectionError(f"its certificate is from {certificate.issuer.rfc4514_string()}, which is retired or unknown")
