"""`efface restore`: a new cluster from what a lost one left behind, a drill of that, or a check that it would work."""

import asyncio
import math
import os
from pathlib import Path

import click
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config import abandonments, kubernetes, recovery_key, trust
from efface.base.config.layout import CLIENT_FILE
from efface.base.config.settings import ConfigError
from efface.base.sealing import Sealer
from efface.bundle.backups import REDO
from efface.cli import abandoned_bundles
from efface.cli.cluster import founder_addresses, founder_options, hand_over_manifests, split_settings
from efface.cli.data_folders import read_folders, surviving_log
from efface.cli.exits import Exit, Stop, reading_input
from efface.cli.output import counted, say
from efface.cli.uploading import RESEND_REDACTIONS
from efface.cluster.control import commands as c
from efface.cluster.control.snapshots import describe_loss
from efface.proof.documents import rfc3339
from efface.snapshots.folders.examining import Examination
from efface.snapshots.restore import doubts
from efface.snapshots.restore import restoration as restoring
from efface.snapshots.restore.checking import Findings
from efface.snapshots.restore.restoration import Source, Survey


@click.command()
@click.argument("folder", metavar="DIR", required=False, type=click.Path(file_okay=False, path_type=Path))
@founder_options
@click.option("--snapshots", metavar="PLACE", required=True, help="The lost cluster's snapshot_dir, or a copy of it.")
@click.option("--bundle", metavar="PLACE", required=True, help="Its bundle_path, as the cluster left it.")
@click.option("--mirror", "mirrors", metavar="PLACE", multiple=True, help="Once for each of its bundle_mirrors.")
@click.option(
    "--key", required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path), help="Its recovery.key."
)
@click.option("--snapshot", metavar="ID", help="Which one to load.  [default: the newest that has all its files]")
@click.option(
    "--log",
    "logs",
    metavar="DATA",
    multiple=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The data folder of a node that has survived. Its erasures are added to the bundle's. Repeatable.",
)
@click.option(
    "--folder",
    "folders",
    metavar="DATA",
    multiple=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="A node's data folder, or a backup of it of any age. Its records are restored too. Once for each node.",
)
@click.option(
    "--without",
    metavar="NAME",
    multiple=True,
    help="With --folder: a node whose folder is lost, or `snapshots` or `bundle` if that is destroyed. Repeatable.",
)
@click.option(
    "--give-up",
    "given_up",
    metavar="SHARD",
    type=int,
    multiple=True,
    help="With --folder: take what there is of a shard of which no folder has a whole copy. Repeatable.",
)
@click.option("--set", "pairs", metavar="KEY=VALUE", multiple=True, help="Overrides an inherited setting. Repeatable.")
@click.option("--check", "only_check", is_flag=True, help="Read and decrypt everything, print counts, store nothing.")
@click.option("--drill", is_flag=True, help="Only read both places, and write a separate cluster with its own keys.")
@click.option("--take-over", is_flag=True, help="Go on although the old cluster lives, and shut it out for good.")
@click.option(
    doubts.WORD,
    "is_trusted",
    is_flag=True,
    help="Your word for what cannot be checked: that no erasure is missing, and that the old nodes stay stopped.",
)
def restore(
    folder: Path | None,
    addresses: tuple[str, ...],
    namespace: str | None,
    nodes: int | None,
    zones: tuple[str, ...],
    snapshots: str,
    bundle: str,
    mirrors: tuple[str, ...],
    key: Path,
    snapshot: str | None,
    logs: tuple[Path, ...],
    folders: tuple[Path, ...],
    without: tuple[str, ...],
    given_up: tuple[int, ...],
    pairs: tuple[str, ...],
    only_check: bool,
    drill: bool,
    take_over: bool,
    is_trusted: bool,
) -> None:
    """Write to DIR a cluster that continues a lost one. Starts nothing.

    It claims the bundle, which shuts the old cluster out. So it is refused, and changes nothing, while a node of that
    cluster answers or either place is being written. Data folders that are given with --folder are only read.
    """
    if only_check + drill + take_over > 1:
        raise click.UsageError("give only one of --check, --drill and --take-over")
    if (without or given_up) and not folders:
        raise click.UsageError("--without and --give-up need --folder")
    inputs = read_folders(folders, without, given_up) if folders else None
    surviving, abandoned = list(map(surviving_log, logs)), abandonments.read(key.parent)
    source = Source(snapshots, bundle, _recovery_key(key), snapshot, surviving, inputs, abandoned, is_trusted, mirrors)
    if only_check:
        return asyncio.run(_check(source))
    if folder is None or not (addresses or namespace):
        raise click.UsageError("give DIR, and --node for each new node or --kubernetes")
    addresses, settings = founder_addresses(addresses, namespace, nodes, zones), split_settings(pairs)
    if namespace:
        for mirror in mirrors or [""]:  # one by one, since more may be given than the setting takes
            kept = {"snapshot_dir": snapshots, "bundle_path": bundle, "bundle_mirrors": mirror}
            settings = kubernetes.settings_for_pods(settings, None if drill else kept)
    mode: restoring.Mode = "drill" if drill else "take over" if take_over else "lost"
    done = asyncio.run(restoring.restore(folder, addresses, settings, source, mode))
    if done.abandonment:
        abandoned_bundles.note(key.parent, done.abandonment)
    if not (is_for_pods := hand_over_manifests(folder)):
        for config in done.nodes:
            say(f"{config.me.url(config.settings.tls)}  start with: efface node {folder / config.me.name}")
    say(f"Clients connect with {folder / CLIENT_FILE}. No data is served until the snapshot is loaded.")
    if os.geteuid() == 0 and not is_for_pods:
        say(f"{folder} belongs to root. Give each node's folder to the user who runs the node.")
    _describe(done.survey, done.findings)
    if drill:
        say("This is a drill. Its cluster has its own signing keys, tokens and places, and the other is untouched.")
        say("It is an export: no erasure in the other reaches it, and no certificate covers it. Destroy it afterwards.")
    else:
        if _loses_no_write(done.survey):
            say("The writes since the snapshot come back from the bundle. `efface status` will warn if any is missing.")
        elif done.survey.folders and done.survey.keeps_write_backups:
            say("Those of which the bundle has copies come back from there.")
        elif not done.survey.folders:
            taken_ms = done.survey.remains.state.snapshots.by_id[done.survey.snapshot].at_ms
            say(f"What cannot be brought back: writes since {rfc3339(taken_ms)}. Send them again.")
        tenants = done.survey.remains.state.tenants.values()
        if any(each.redacted_at for each in tenants) and not _loses_no_write(done.survey):
            say(RESEND_REDACTIONS)
        if lease_s := done.survey.remains.state.leases.longest_s:
            say(
                "Unless the old nodes ran on the same machine as a new one and have stopped, erasures hide at once and"
                f" get 503 for the first {counted(math.ceil(lease_s / 60), 'minute')}."
            )
        say("Certificates will list the old nodes as abandoned, since nobody has inspected their disks: destroy those.")
        if done.survey.doubt:
            say("They will also say that this restore rests on your word.")
            say(f"It knows nothing after the last entry, so {REDO}.")
        elif done.survey.caveat:
            say(f"They will also say that this restore could not be checked: {done.survey.caveat}.")
        say(f"Give auditors the new {folder / trust.FILE}. Under it, those nodes can sign no further certificate.")
    return None


async def _check(source: Source) -> None:
    found, findings = await restoring.rehearse(source)
    _describe(found, findings)
    try:
        await found.remains.require_current()
    except ConfigError as refusal:
        raise Stop(Exit.FAILED, f"a restore is refused: {refusal}") from None
    if not source.is_trusted and (abandoned := doubts.of_abandonment(found.remains, source.abandonments)):
        raise Stop(Exit.FAILED, f"a restore is refused: {abandoned}")
    if findings.losses:
        raise Stop(Exit.FAILED, "the snapshot is damaged; a restore would load all the rest")
    if damage := await restoring.damage_in(found):
        raise Stop(Exit.FAILED, f"a restore needs {doubts.WORD}: {damage}")
    if doubt := await restoring.doubt_of(source, found):
        is_copy = found.remains.tail and await doubts.of_bundle(found.remains, is_destroyed=False)
        if not (is_copy or source.is_trusted):
            raise Stop(Exit.FAILED, f"a restore needs {doubts.WORD}: {doubt}")
        say(f"A restore needs {doubts.WORD}: {doubt}.")
    elif caveat := restoring.caveat_of(found):
        say(f"Certificates would say that the restore could not be checked: {caveat}.")
    say("A restore would work. Nothing was stored.")


def _loses_no_write(found: Survey) -> bool:
    state = found.remains.state
    is_whole = found.keeps_write_backups and not found.folders and found.restorable[found.snapshot]
    return is_whole and all(state.snapshots.is_made_whole(found.snapshot, n) for n in range(len(state.shards)))


def _describe(found: Survey, findings: Findings | None) -> None:
    state, last = found.remains.state, c.decode(found.remains.last_entry)
    say(f"The log has {counted(state.position, 'entry', 'entries')}, the last from {rfc3339(last.at_ms)}.")
    if found.folders:
        name = "What the folders and any snapshot have, without all that was erased"
    else:
        name = f"Snapshot {found.snapshot}, from {rfc3339(state.snapshots.by_id[found.snapshot].at_ms)}"
    if findings is None:
        say(f"{name}, is too large to be read here. `efface status` will say if any of it is damaged.")
    else:
        counts = (counted(findings.counts[f"{kind}s"], kind) for kind in ("tenant", "record", "chunk", "artifact"))
        say(f"{name}, holds {', '.join(counts)}.")
        sealer = Sealer(found.remains.site.credentials.cluster_secret)
        for loss in findings.losses:
            tenant = state.tenants.get(loss.tenant)
            say(f"  damaged: {describe_loss(loss, sealer.open_name(tenant.sealed_name) if tenant else '')}")
    others = [f"{one}{'' if whole else ' (lacks files)'}" for one, whole in found.restorable.items()]
    if found.folders:
        _describe_folders(found.folders)
    elif len(others) > 1:
        say(f"For --snapshot: {', '.join(others)}.")


def _describe_folders(folders: Examination) -> None:
    for copy in folders.copies:
        if copy.damage or (copy.flaw and copy.shard in folders.given_up):
            say(f"  not whole: {copy.name}: {copy.flaw}")
    if folders.given_up:
        say(f"Given up: shard {', '.join(map(str, folders.given_up))}. Any of its writes may be missing.")
    when = f" That was at {rfc3339(folders.whole_at_ms)} or later." if folders.whole_at_ms else ""
    say(f"Writes since the folders were copied are missing.{when}")


def _recovery_key(path: Path) -> X25519PrivateKey:
    with reading_input():
        return recovery_key.read(path)
