"""The user's TLS key, and the authorities and revocations in its folder."""

import json
import logging
import re
import ssl
from collections.abc import Mapping
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from cryptography.x509.oid import NameOID

from ._authorities import Authorities
from ._settings import Settings
from .verify.wire import sha256, sized, text, u64

log = logging.getLogger("tally")

SUBMIT, READ, HTTP, JOIN = "tally-submit/1", "tally-read/1", "http/1.1", "tally-join/1"
_BACKDATED_SECONDS = 24 * 60 * 60
_ROLES = ("voter", "learner", "client", "reader", "admin", "monitor", "notary", "viewer")
_ONLY_MARKED = 1  # as the time of a name's revocation, which then covers no certificate
_DATED = 1  # as a tenure: that of a renewal of a certificate that stated none


class Identity(NamedTuple):
    """What a TLS certificate says of its holder. The tenure tells a name's successive holders apart."""

    name: str
    roles: frozenset[str]
    tenure: int

    @staticmethod
    def of(certificate: x509.Certificate) -> "Identity":
        kinds = NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.SERIAL_NUMBER
        name, roles, tenure = ([str(each.value) for each in certificate.subject.get_attributes_for_oid(kind)] for kind in kinds)
        issued = certificate.not_valid_before_utc.timestamp() + _BACKDATED_SECONDS
        stated = int(tenure[0]) if tenure else _DATED
        return Identity("".join(name), frozenset(roles), int(issued) if stated == _DATED else stated)


def fingerprint(certificate: x509.Certificate, holder: Identity) -> bytes:
    """Gives the hash by which the log lists a key."""
    who = f"{holder.name} ({','.join(role for role in _ROLES if role in holder.roles)})"
    start = u64(int(certificate.not_valid_before_utc.timestamp()))
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return sha256(b"tally holder 1", text(who), text(f"{certificate.serial_number:x}"), start, sized(key))


def _blocks(pem: str, label: str) -> list[str]:
    return re.findall(f"-----BEGIN {label}-----[^-]+-----END {label}-----", pem)


def _revocations(ca: str, learned: str) -> dict[int, float]:
    """Returns the Unix time of each revocation, by serial number."""
    lists = [x509.load_pem_x509_crl(block.encode()) for block in _blocks(ca, "X509 CRL")]
    revoked = [(each.serial_number, each.revocation_date_utc.timestamp()) for entries in lists for each in entries]
    if learned:
        revoked += [(int(serial, 16), time) for serial, time in json.loads(learned)["trust"].get("revoked", {}).items()]
    return dict(sorted(revoked))  # The latest time of each counts.


def check_unrevoked(revoked: Mapping[int, float], certificate: x509.Certificate) -> None:
    def revocation_of(name: bytes) -> float:
        return revoked.get(int.from_bytes(sha256(b"tally revoked name\0", name)[:16]), 0)

    node = Identity.of(certificate)
    name_revoked = revocation_of(node.name.encode())
    if certificate.serial_number in revoked or (name_revoked > _ONLY_MARKED and node.tenure <= name_revoked):
        raise ConnectionError(f"the certificate of {node.name} is revoked")
    if revocation_of(b"\0" + fingerprint(certificate, node)):
        raise ConnectionError(f"a renewal has replaced this key of {node.name}")


class Credentials:
    """Each new connection uses the files as they then are, and the newest CAs that they or the log have shown."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._texts: tuple[str, ...] = ()
        self._authorities = Authorities()
        self.identity = Identity("", frozenset(), 0)
        self._load()

    def context(self, protocol: str, branch: bool) -> ssl.SSLContext:
        try:
            self._load()
        except (OSError, ValueError) as error:
            log.warning("keeping the credential that is in use: %s", error)
        return self._branch_context if branch else self._contexts[protocol]

    def learn(self, logged: Authorities) -> None:
        """A context cannot forget a CA, so it is judge that refuses a retired one."""
        if (later := self._authorities.then(logged)) != self._authorities:
            for context in self._contexts.values():
                context.load_verify_locations(cadata=later.pem())
            self._authorities = later

    def _with_folder(self, ca: str, learned: str) -> Authorities:
        filed = Authorities.of(x509.load_pem_x509_certificate(block.encode()) for block in _blocks(ca, "CERTIFICATE"))
        if not filed.roots:
            raise ValueError("there is no authority")
        if filed.is_foreign_to(self._authorities):
            raise ValueError("the authorities are now another cluster's")
        kept = Authorities.stored(json.loads(learned)["trust"]) if learned else filed
        return self._authorities.then(filed if kept.is_foreign_to(filed) else kept.then(filed))

    def _load(self) -> None:
        own, ca, learned = self._settings.credential, self._settings.ca, self._settings.ca.with_name("trust.json")
        texts = own.read_text("utf-8-sig"), ca.read_text("utf-8-sig"), learned.read_text("utf-8") if learned.exists() else ""
        if texts == self._texts:
            return
        self._texts = texts
        try:
            certificate = x509.load_pem_x509_certificate(texts[0].encode())
            identity = Identity.of(certificate)
            if self.identity.name not in ("", identity.name):
                raise ValueError(f"it is now that of {identity.name}")
            authorities = self._with_folder(texts[1], texts[2])
            contexts = {protocol: self._new_context(authorities, protocol) for protocol in (SUBMIT, READ, HTTP, JOIN)}
            contexts[JOIN].verify_mode = ssl.CERT_NONE  # Its answers prove themselves.
            branch_context = self._new_context(authorities, READ)
            branch_context.verify_mode = ssl.CERT_NONE  # The handshake still proves the key, which BranchKey then judges.
            self._revoked = _revocations(texts[1], texts[2])
        except (ValueError, KeyError, ssl.SSLError) as error:
            raise ValueError(f"cannot use {own} with {ca} and any trust.json beside it: {error}") from error
        self._contexts, self._branch_context, self.identity = contexts, branch_context, identity
        self._authorities, self.certificate = authorities, certificate.public_bytes(Encoding.DER)

    def _new_context(self, authorities: Authorities, protocol: str) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # See judge.
        context.set_alpn_protocols([protocol])
        context.load_cert_chain(self._settings.credential)
        context.load_verify_locations(cadata=authorities.pem())
        return context

    def judge(self, der: bytes) -> Identity:
        """Accepts a server for its role, and not for its host name, so that it may stand behind a balancer."""
        certificate = x509.load_der_x509_certificate(der)
        node = Identity.of(certificate)
        self._authorities.check(certificate)
        check_unrevoked(self._revoked, certificate)
        if not node.roles & {"voter", "learner"}:
            raise ConnectionError(f"{node.name} answers there, and is neither a voter nor a learner")
        return node
