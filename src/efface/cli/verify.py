"""`efface verify`: checks a certificate, or those of a case, with no cluster and no network."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import BinaryIO

import click

from efface.base.config import trust
from efface.base.digests import Digests, Named, redaction_name
from efface.cli.output import counted, printable
from efface.proof import check
from efface.proof.documents import COPY, RESTORE, Case, Certificate, Consistency, SignedHead, rfc3339

_KEY_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@click.argument("certificate_file", metavar="CERTIFICATE", type=click.File("rb"))
@click.option("--key", required=True, type=_KEY_FILE, help="The cluster's public key, DIR/cluster.pub.")
@click.option("--tenant", help="Confirm the target: this tenant's --subject or --record, or else the whole tenant.")
@click.option("--subject", help="The id of the person that the certificate should be about.")
@click.option("--record", help="The id of the record that the certificate should be about.")
@click.option(
    "--revision", type=click.IntRange(0), help="With --record: it should be the redaction with this revision."
)
@click.option("--audit-key", type=_KEY_FILE, help="DIR/audit.key, which turns an id into its digest.")
@click.option("--head", type=click.File("rb"), help="A later reply of GET /v1/proof/head.")
@click.option("--consistency", type=click.File("rb"), help="The reply of GET /v1/proof/consistency for the two heads.")
@click.option(
    "--trust-old-key", is_flag=True, help="The operator's word that no node has left since --key was written."
)
def verify(
    certificate_file: BinaryIO,
    key: Path,
    tenant: str | None,
    subject: str | None,
    record: str | None,
    revision: int | None,
    audit_key: Path | None,
    head: BinaryIO | None,
    consistency: BinaryIO | None,
    trust_old_key: bool,
) -> None:
    """Check a certificate offline. Exit 0 only if it is valid and complete.

    The file may also hold all the certificates of a case. Each must then be valid, and none missing.
    """
    if subject is not None and record is not None:
        raise click.UsageError("give --subject or --record, not both")
    if (tenant, subject, record, audit_key) != (None,) * 4 and (tenant is None or audit_key is None):
        raise click.UsageError("confirming the target needs both --tenant and --audit-key")
    if revision is not None and record is None:
        raise click.UsageError("--revision needs --record")
    if (head is None) != (consistency is None):
        raise click.UsageError("--head and --consistency go together")
    cluster_key = replace(_cluster_key(key), is_current=trust_old_key)
    try:
        with _naming(certificate_file):
            proof = check.parse_proof(certificate_file.read(check.CASE_BYTES_MAX + 1))
        if isinstance(proof, Case):
            certificates, lines = proof.certificates, _case_summary(proof, check.check_case(proof, cluster_key))
        else:
            check.check(proof, cluster_key)
            certificates, lines = [proof], _summary(proof)
        if not all(check.is_vouched(each, cluster_key) for each in certificates):
            lines.append(_age_of(cluster_key.charter))
        if tenant is not None and audit_key is not None:
            kind: Named = "subject" if subject is not None else "record" if record is not None else "everything"
            name = subject or record or ""
            if revision is not None:
                kind, name = "redaction", redaction_name(name, revision)
            elif record is not None and all(each.target == "redaction" for each in certificates):
                raise check.Invalid("it is about a redaction; pass that --revision too")
            target = _digests(audit_key), tenant, kind, name
            chosen = next((each for each in certificates if check.is_about(each, *target)), certificates[0])
            check.check_target(chosen, *target)
            which = "it" if chosen is proof else f"the certificate of erasure {chosen.erasure}"
            lines.append(f"{which} is about the given {'tenant' if kind == 'everything' else kind}")
        if head is not None and consistency is not None:
            if len({(each.log.head.size, each.log.head.root) for each in certificates}) > 1:
                raise click.UsageError("these certificates have different heads, and --consistency is about one head")
            later = _read(head, SignedHead)
            check.check_extension(certificates[0], later, _read(consistency, Consistency), cluster_key)
            lines.append(f"the later log of {later.size} entries still holds it")
    except check.Invalid as error:
        raise click.ClickException(f"NOT VALID: {error}") from error
    except UnicodeEncodeError as error:
        raise click.UsageError("an id must be UTF-8 text") from error
    click.echo("\n  ".join(lines))


def _summary(certificate: Certificate) -> list[str]:
    custodians = ", ".join(
        f"{one.name} {one.outcome}" + f" ({one.level})" * bool(one.level)
        for one in certificate.custodians
        if one.kind != COPY
    )
    reason = "never had data" if certificate.found is False else "had no shards"
    lines = [
        f"valid: erasure {certificate.erasure} is complete",
        f"blocked at {certificate.blocked_at}, completed at {certificate.completed_at}",
        f"custodians: {custodians or f'none, as the tenant {reason}'}",
        f"entry {certificate.log.index + 1} of {certificate.log.head.size} in the log",
    ]
    if certificate.target == "redaction":
        lines.append("it is a redaction, which erases only the earlier versions of a record")
    if certificate.found is None:
        lines.append("how much it removed is unknown")
    elif not certificate.found:
        lines.append("it found nothing to remove")
    elif certificate.records and certificate.target != "redaction":
        lines.append(f"it removed {'at least ' * bool(certificate.at_least)}{counted(certificate.records, 'record')}")
    if signers := [head.node for head in (certificate.log.head, *(certificate.log.cosigned or ())) if head.node]:
        lines.append(f"signed by {' and '.join(signers)}")
    return [*lines, *_unchecked([certificate])]


def _case_summary(case: Case, doubt: str) -> list[str]:
    """With no signed list anyone could have changed the reference, so it counts only where a certificate has it."""
    extent = f"it does NOT prove that the case is whole: {doubt}"
    if case.lists and not doubt:
        listed = case.lists[0].case
        scope = "one tenant's erasures" if listed.one_tenant else "erasures"
        extent = f"these are all {scope} that had the reference {printable(listed.reference)} at {listed.at}"
    certificates, found = case.certificates, [each.found for each in case.certificates]
    signed = sum((each.reference or "").strip() == case.reference for each in certificates)
    first, last = min(each.blocked_at for each in certificates), max(each.completed_at for each in certificates)
    counts = {
        f"first requested under the reference {printable(case.reference)}": signed,
        "first requested under another reference, or none": len(certificates) - signed,
        "removed data": found.count(True),
        "found nothing to remove": found.count(False),
        "removed an unknown amount": found.count(None),
    }
    return [
        f"valid: {counted(len(certificates), 'erasure is', 'erasures are')} complete",
        extent,
        f"the first was blocked at {first}, and the last completed at {last}",
        *(f"{count:,} {what}" for what, count in counts.items() if count),
        *_unchecked(certificates),
    ]


def _age_of(charter: trust.Charter) -> str:
    if charter.written_ms == trust.UNDATED_MS:
        return "the key file has no date, and nodes that have left since it was written could have signed this"
    day = rfc3339(charter.written_ms)[:10]
    if charter.has_expired:
        return f"only the operator's word says that no node has left since the key file of {day}"
    return f"its signers had not all left by {day}, the date of the key file"


def _unchecked(certificates: list[Certificate]) -> Iterator[str]:
    custodians = [custodian for certificate in certificates for custodian in certificate.custodians]
    if revoked := {custodian.name: None for custodian in custodians if custodian.outcome == "revoked"}:
        yield f"not inspected, and unreadable unless frozen with its key and index in memory: {', '.join(revoked)}"
    if attested := {custodian.name: None for custodian in custodians if custodian.outcome == "attested"}:
        yield f"gone on the word of its purger, and perhaps not from its logs or backups: {', '.join(attested)}"
        yield "an attested store is covered as of its receipt, and later only for fenced writes, which it can refuse"
    if copies := {custodian.name: None for custodian in custodians if custodian.kind == COPY}:
        yield f"not checked, and named by a purger as a copy that may still hold the data: {', '.join(copies)}"
    if abandoned := {one.name: None for one in custodians if one.outcome == "abandoned" and one.kind != COPY}:
        yield f"not checked, and gone only on the operator's word: {', '.join(abandoned)}"
    if any(custodian.kind == RESTORE for custodian in custodians):
        yield "restored on the operator's word that the backup lacked no erasure, and that the old nodes were stopped"


def _read(file: BinaryIO, kind: type[check.D]) -> check.D:
    with _naming(file):
        return check.parse(file.read(check.DOCUMENT_BYTES_MAX + 1), kind)


@contextmanager
def _naming(file: BinaryIO) -> Iterator[None]:
    try:
        yield
    except check.Invalid as error:
        raise check.Invalid(f"{file.name}: {error}") from error


def _cluster_key(path: Path) -> trust.Trust:
    try:
        return trust.decode(path.read_bytes())
    except ValueError as error:
        raise click.BadParameter(f"{path} is {error}", param_hint="--key") from error


def _digests(path: Path) -> Digests:
    try:
        return Digests(bytes.fromhex(path.read_text()))
    except ValueError as error:
        raise click.BadParameter(f"{path} is not a key in hex", param_hint="--audit-key") from error
