"""The cluster's own certificate authority, and the TLS contexts made from what it issues."""

import contextlib
import datetime
import hashlib
import ipaddress
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from efface.base.config.files import write_file
from efface.base.config.settings import ConfigError, Member

AUTHORITY_DAYS = 7300
NODE_DAYS = 820  # some browsers refuse a server certificate that lasts more than 825 days
SERIALS = 16  # that a node's certificates take in turn


def create_authority(root: Path, cluster_id: str) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"efface {cluster_id}")
    certificate = (
        _draft(name, key, AUTHORITY_DAYS, authority=True)
        .issuer_name(name)
        .serial_number(x509.random_serial_number())
        .sign(key, hashes.SHA256())
    )
    write_private_key(root / "ca.key", key)
    write_file(root / "ca.pem", certificate.public_bytes(serialization.Encoding.PEM))


def issue(root: Path, member: Member) -> datetime.datetime:
    """Gives a node's folder a new key and certificate, good for server and client. Returns when they expire."""
    try:
        authority_pem = (root / "ca.pem").read_bytes()
        authority = x509.load_pem_x509_certificate(authority_pem)
        authority_key = serialization.load_pem_private_key((root / "ca.key").read_bytes(), None)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read the ca.pem and ca.key that `efface init` wrote in {root}: {error}") from error
    if (
        not isinstance(authority_key, ec.EllipticCurvePrivateKey)
        or authority_key.public_key() != authority.public_key()
    ):
        raise ConfigError(f"{root / 'ca.key'} is not the key of ca.pem")
    key = ec.generate_private_key(ec.SECP256R1())
    folder = root / member.name
    turn = int.from_bytes(serial(folder)) + 1
    hosts = dict.fromkeys([member.host, "localhost", "127.0.0.1", "::1"])
    certificate = (
        _draft(_name(member.name), key, NODE_DAYS, authority=False)
        .issuer_name(authority.subject)
        .serial_number(_serials(authority, member.name)[turn % SERIALS])
        .add_extension(x509.SubjectAlternativeName([_host_name(host) for host in hosts]), False)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]), False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), False)
        .sign(authority_key, hashes.SHA256())
    )
    write_file(folder / "ca.pem", authority_pem)
    write_private_key(folder / "node.key", key)
    write_file(folder / "node.pem", certificate.public_bytes(serialization.Encoding.PEM))
    return certificate.not_valid_after_utc


def _serials(authority: x509.Certificate, node: str) -> range:
    """They follow from the name, so that any member can bar every certificate that a removed node was ever given."""
    digest = hashlib.sha256(authority.subject.public_bytes() + node.encode()).digest()
    first = int.from_bytes(b"\1" + digest[:16]) * SERIALS
    return range(first, first + SERIALS)


def serial(folder: Path) -> bytes:
    """Of the node's certificate. Empty if the folder has none."""
    try:
        return x509.load_pem_x509_certificate((folder / "node.pem").read_bytes()).serial_number.to_bytes(20)
    except (OSError, ValueError):
        return b""


def revocation_list(folder: Path, nodes: Mapping[str, bytes]) -> bytes:
    """Bars these nodes, each given with any serial that does not follow from its name.

    etcd reads only the serials, so the node signs the list with its own key, and the authority's can stay offline.
    """
    authority = x509.load_pem_x509_certificate((folder / "ca.pem").read_bytes())
    key = cast(ec.EllipticCurvePrivateKey, serialization.load_pem_private_key((folder / "node.key").read_bytes(), None))
    serials = {number for node in nodes for number in _serials(authority, node)}
    serials.update(int.from_bytes(other) for other in nodes.values() if other)
    since, until = authority.not_valid_before_utc, authority.not_valid_after_utc
    barred = [x509.RevokedCertificateBuilder(number, since).build() for number in sorted(serials)]
    draft = x509.CertificateRevocationListBuilder(authority.subject, since, until, [], barred)
    return draft.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def expiry(folder: Path) -> datetime.datetime:
    return x509.load_pem_x509_certificate((folder / "node.pem").read_bytes()).not_valid_after_utc


def write_private_key(path: Path, key: PrivateKeyTypes) -> None:
    pem = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_file(path, pem, secret=True)


def public_context(folder: Path) -> ssl.SSLContext:
    """For the public API, whose clients show a token and no certificate."""
    return _context(folder, ssl.PROTOCOL_TLS_SERVER)


def peer_context(folder: Path, *, server: bool) -> ssl.SSLContext:
    """For traffic between nodes: each end must show a certificate of this cluster."""
    context = _context(folder, ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_REQUIRED
    if server:  # a caller also dials etcd, which from 3.5.0 to 3.5.7 speaks only TLS 1.2
        context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


class _Renewing(ssl.SSLContext):
    """Shows the folder's present certificate on each new connection, as etcd does.

    A node that went on showing an expired one would shut out the first node to be restarted.
    """

    folder: Path
    _loaded = b""

    def renew(self) -> None:
        files = self.folder / "node.pem", self.folder / "node.key"
        if (found := hashlib.sha256(b"".join(map(Path.read_bytes, files))).digest()) != self._loaded:
            # A pair that is half copied would leave this context with no key.
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(*files)
            self.load_cert_chain(*files)
            self._loaded = found

    def wrap_bio(self, *given: Any, **named: Any) -> ssl.SSLObject:
        with contextlib.suppress(OSError):
            self.renew()
        return super().wrap_bio(*given, **named)


def _context(folder: Path, protocol: int) -> ssl.SSLContext:
    context = _Renewing(protocol)
    context.folder = folder
    try:
        context.renew()
        context.load_verify_locations(folder / "ca.pem")
    except OSError as error:
        raise ConfigError(f"cannot load node.pem, node.key and ca.pem from {folder}: {error}") from error
    return context


def _draft(name: x509.Name, key: ec.EllipticCurvePrivateKey, days: int, *, authority: bool) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=authority,
        crl_sign=authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .public_key(key.public_key())
        .not_valid_before(now - datetime.timedelta(days=2))  # a node's clock may be behind
        .not_valid_after(now + datetime.timedelta(days=days))
        .add_extension(x509.BasicConstraints(ca=authority, path_length=0 if authority else None), True)
        .add_extension(usage, True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
    )


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
