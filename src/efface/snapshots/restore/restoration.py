"""Founds a cluster that continues a lost one, from its snapshots, its recovery bundle and the operator's key.

The new nodes start with the lost cluster's whole log and one entry more, which replaces the nodes. So every tombstone
is in force before the first item is loaded, and completed erasures replay to the same certificates.

Whatever can refuse it comes first. All that it writes to the lost cluster's places is its claim of each, and a snapshot
of its data folders if it is given any.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, BinaryIO, Literal

import apsw
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config import layout, shared
from efface.base.config.abandonments import Abandonment
from efface.base.config.authority import inherit
from efface.base.config.files import write_file
from efface.base.config.settings import MAX_MIRRORS, PLACE_KEYS, ConfigError, NodeConfig, Settings, parse_settings
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.places import open_store
from efface.bundle.tail import Tail
from efface.cluster.bundling.union import ForeignLog
from efface.cluster.control import commands as c
from efface.cluster.control.admissions import entrusting
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.cluster.control.write_backups import archive_for
from efface.erasure.audit import BY_RECOVERY_KEY
from efface.erasure.ledger import Ledger, Tally
from efface.erasure.ledger_store import LedgerStore
from efface.snapshots.folders.examining import Examination, examine
from efface.snapshots.folders.gathering import Gathering
from efface.snapshots.folders.inputs import BUNDLE, Inputs
from efface.snapshots.folders.places import open_remains, require_no_snapshots
from efface.snapshots.restore import doubts, drill, liveness, seed
from efface.snapshots.restore.checking import Findings, check
from efface.snapshots.restore.lost_recovery_records import doubt_of_recovery_records
from efface.snapshots.restore.remains import Pages, Remains
from efface.snapshots.restore.unlogged import gained_subjects
from efface.snapshots.section import Section

READ_TRIES = 3

Mode = Literal["lost", "take over", "drill"]


@dataclass(frozen=True)
class Source:
    """Where the lost cluster's backups are, and which snapshot is wanted."""

    snapshots: str
    bundle: str
    operator_key: X25519PrivateKey
    snapshot: str | None = None
    logs: Sequence[LocalLog] = ()  # of nodes that have survived
    folders: Inputs | None = None
    abandonments: Sequence[Abandonment] = ()
    is_trusted: bool = False  # the operator vouches for what cannot be checked
    mirrors: Sequence[str] = ()

    @property
    def all_logs(self) -> list[LocalLog]:
        return [*self.logs, *(self.folders.logs if self.folders else ())]


@dataclass(frozen=True)
class Survey:
    remains: Remains
    snapshot: str  # with folders it may be empty, until they have been saved as one
    restorable: dict[str, bool]  # whether each has all its files
    unlogged: list[c.LogSubjects]
    has_unlogged_encrypt: bool  # its files show that it encrypted, which earlier releases did not log
    log: apsw.Connection  # with folders, a scratch copy of the log
    folders: Examination | None = None
    doubt: str = ""  # what rests on the operator's word
    caveat: str = ""  # a doubt that needs no word
    keeps_write_backups: bool = False  # the bundle's copies of writes are added to the snapshot


@dataclass(frozen=True)
class Restoration:
    nodes: list[NodeConfig]
    survey: Survey
    findings: Findings | None  # unless the snapshot is too large to be read while the old cluster is being shut out
    abandonment: Abandonment | None = None  # of the original bundle, if the restore may have had another


async def survey(source: Source, log_file: BinaryIO | None = None) -> Survey:
    """Replays the log, copying it to the file, and chooses the snapshot."""
    places = parse_settings({"snapshot_dir": source.snapshots, "bundle_path": source.bundle})
    mirrors = list(map(open_store, _mirrors_of(source)))
    content, bundle = open_store(places.snapshot_dir), open_store(places.bundle_path)
    for tries_left in reversed(range(READ_TRIES)):
        opening = partial(open_remains, source.folders) if source.folders else Remains.open
        remains, scratch = (
            await opening(content, bundle, source.operator_key, open_store, mirrors=mirrors),
            apsw.Connection(""),
        )
        if log_file:
            log_file.truncate(log_file.seek(0))
            seed.begin_log(log_file)
        try:
            keep = partial(_keep, log_file, LocalLog(scratch) if source.folders else None)
            await remains.replay(remains.pages(source.all_logs), keep)
            break
        except ForeignLog as error:
            raise ConfigError(f"--log: {error}") from None
        except ArchiveError:  # a living cluster merges the log's parts
            if not tries_left:
                raise
    restorable = await remains.restorable()
    current = _not_rolled_back(remains.state, restorable)
    if current and not source.snapshot:
        snapshot = _choose(current, None, remains)
    elif source.snapshot or not source.folders:
        snapshot = _choose(restorable, source.snapshot, remains)
    else:
        require_no_snapshots(source.folders, remains)
        return Survey(remains, "", {}, [], False, scratch, keeps_write_backups=_has_write_backups(source, remains))
    encrypts = "encrypt" not in remains.state.settings.values and await _has_only_sealed_files(remains)
    found = Survey(remains, snapshot, restorable, await gained_subjects(remains, snapshot), encrypts, scratch)
    is_latest = snapshot in current and snapshot in (_choose(current, None, remains), [*current][-1])
    return replace(found, keeps_write_backups=is_latest and _has_write_backups(source, remains))


def _mirrors_of(source: Source) -> list[str]:
    places = (place if "://" in place else os.path.abspath(place) for place in source.mirrors)
    parsed = (parse_settings({"bundle_mirrors": place}).mirrors for place in places)  # former ones may be needed too
    return list(dict.fromkeys(chain.from_iterable(parsed)))


async def _mirrors_to_keep(source: Source) -> list[str]:
    """Of more than the setting takes, those that the old cluster's last named."""
    if len(given := _mirrors_of(source)) <= MAX_MIRRORS:
        return given
    setting = (await survey(source)).remains.state.settings.values.get("bundle_mirrors", "")
    return [place for place in parse_settings({"bundle_mirrors": setting}).mirrors if place in given]


def _has_write_backups(source: Source, remains: Remains) -> bool:
    """Folders from both sides of a loss are merged under new numbers, which backed-up artifacts would not cite."""
    may_be_forked = source.folders and remains.state.losses.any_since_restore
    has_key = remains.state.snapshots.marker  # the recovery key opens it only through the archive's head
    return bool(has_key and archive_for(remains.state) and remains.bundled_through and not may_be_forked)


def _keep(log_file: BinaryIO | None, scratch: LocalLog | None, page: list[bytes]) -> None:
    if log_file:
        seed.write_page(log_file, page)
    if scratch:
        scratch.append([(c.decode(raw), raw) for raw in page])


def _not_rolled_back(state: ClusterState, restorable: dict[str, bool]) -> dict[str, bool]:
    """The others hold writes that an earlier restore has undone."""
    known = state.snapshots
    return {name: whole for name, whole in restorable.items() if known.by_id[name].number not in known.rolled_back}


def _examined(source: Source, found: Survey) -> Survey:
    if not source.folders:
        return found
    base = found.snapshot if found.restorable.get(found.snapshot) else ""
    return replace(found, folders=examine(source.folders, found.remains, LocalLog(found.log), base))


def _gathering(found: Survey) -> Gathering | None:
    if not found.folders:
        return None
    return Gathering(found.folders, found.remains, found.log, found.snapshot, found.unlogged)


async def doubt_of(source: Source, found: Survey) -> str:
    remains = found.remains
    is_destroyed = bool(source.folders and BUNDLE in source.folders.without)
    return (
        doubts.of_abandonment(remains, source.abandonments)
        or await doubts.of_bundle(remains, is_destroyed and not (remains.tail and remains.tail.home))
        or doubts.of_mirrors(remains)
        or await damage_in(found)
        or doubts.of_release(remains)
    )


async def damage_in(found: Survey) -> str:
    """Of the bundle and its mirrors, be they the originals or copies."""
    copies = found.folders.copies if found.folders else None
    return doubts.of_damaged_log(found.remains) or await doubt_of_recovery_records(found.remains, copies)


def caveat_of(found: Survey) -> str:
    return doubts.unavoidable(found.remains, "" if found.folders and not found.folders.given_up else found.snapshot)


async def rehearse(source: Source) -> tuple[Survey, Findings]:
    """Reads all that a restore would, and stores nothing."""
    found = _examined(source, await survey(source))
    gathering = _gathering(found)
    return found, await (gathering.read() if gathering else check(found.remains, found.snapshot))


async def _has_only_sealed_files(remains: Remains) -> bool:
    """And at least one: a cluster that did not encrypt may have left drafts that no key file lists."""
    plain = set[bool]()

    async def look(section: Section, tenant: bytes) -> None:
        plain.update(file.plain for file in (await section.key_file(tenant)).files)

    return not await remains.each_slice(look) and plain == {False}


async def restore(
    root: Path,
    addresses: Sequence[str],
    settings: Mapping[str, Any],
    source: Source,
    mode: Mode = "lost",
) -> Restoration:
    """Writes the new cluster's folder."""
    if mode != "drill":
        if given := settings.keys() & set(PLACE_KEYS):
            raise ConfigError(f"{min(given)} is what is restored from; `efface snapshot move` can change it later")
        settings = {**settings, "snapshot_dir": source.snapshots, "bundle_path": source.bundle}
    # A drill must not inherit the cluster's mirrors.
    settings = {"bundle_mirrors": "" if mode == "drill" else ",".join(await _mirrors_to_keep(source)), **settings}
    _require_foundable(root, addresses, settings)
    findings: Findings | None
    with tempfile.TemporaryFile() as log_file:  # the log holds no personal data
        if mode == "drill":
            found = replace(_examined(source, await survey(source, log_file)), keeps_write_backups=False)
            secret, tail, findings = await _export(root, settings, source, found, log_file)
        else:
            tail, findings, first = await _shut_out(root, source, mode == "take over")
            # Now the log holds all that the old cluster ever acknowledged.
            found = replace(await survey(source, log_file), folders=first.folders, doubt=first.doubt)
            found = replace(found, caveat=caveat_of(first))
            if not found.remains.tail or found.remains.tail.tag != tail.tag:
                raise ConfigError(
                    f"another restore has claimed {source.bundle} since this one did. Nothing was written"
                )
            await found.remains.require_current()
            if not found.doubt and (doubt := doubts.of_recovery_log(found.remains)):  # as when one has just joined
                raise ConfigError(f"{doubt}. The old cluster is shut out, so run the restore again")
            secret = found.remains.secret
            if gathering := _gathering(found):
                secret, findings = await gathering.save()
        saving, abandons_ms = list[c.Command](), 0
        if found.folders:
            found, saving, abandons_ms = await _with_new_snapshot(found, found.folders, mode == "drill")
        nodes = _found(root, addresses, settings, source, found, log_file, mode == "drill")
        site = found.remains.site
        own = Abandonment(site.cluster, secrets.token_hex(8), site.bundle.place) if found.doubt else None
        try:
            known = [*source.abandonments, *([own] if own else [])]
            founding = _founding(nodes[0], settings, known, found, tail, mode == "drill", abandons_ms)
            _extend_log(log_file, found, [*saving, *founding])
            for node in nodes:
                _plant(node.folder, log_file, secret)
        except BaseException:
            for node in nodes:  # started without its seed, a node would found an empty cluster under the old name
                shutil.rmtree(node.folder)
            raise
    return Restoration(nodes, found, findings, own)


async def _with_new_snapshot(
    found: Survey, folders: Examination, is_drill: bool
) -> tuple[Survey, list[c.Command], int]:
    """The one that the folders were saved as, its command, and when the old archive was given up, if it was."""
    remains, name, now_ms = found.remains, secrets.token_hex(8), time.time_ns() // 1_000_000
    state, marker = remains.state, remains.state.snapshots.marker
    is_gone = marker and not (is_drill or found.snapshot or await remains.site.has_marker(marker))
    state.apply(taking := c.TakeSnapshot(name, now_ms, BY_RECOVERY_KEY))
    encrypts = "encrypt" not in state.settings.values and folders.is_encrypted
    found = replace(found, snapshot=name, restorable=found.restorable | {name: True}, has_unlogged_encrypt=encrypts)
    return found, [taking], now_ms if is_gone else 0


def _require_foundable(root: Path, addresses: Sequence[str], settings: Mapping[str, Any]) -> None:
    """Tries the same founding elsewhere, so that a typing error shuts nobody out."""
    with tempfile.TemporaryDirectory() as trial:
        layout.init_cluster(Path(trial), addresses, None, settings)
        names = os.listdir(trial)
    if taken := [name for name in names if (root / name).exists()] + [path.name for path in root.glob("n[0-9]*")]:
        raise ConfigError(f"{root} already holds {min(taken)}, and restore never overwrites: choose another folder")


async def _shut_out(root: Path, source: Source, take_over: bool) -> tuple[Tail, Findings | None, Survey]:
    found = await survey(source)
    remains = found.remains
    await _require_replaceable(remains, source, take_over)
    await remains.require_current()
    found = _examined(source, found)
    found = replace(found, doubt=await doubt_of(source, found))
    if found.doubt and not source.is_trusted:
        raise ConfigError(f"{found.doubt}. Nothing was changed. {doubts.ASK}")
    root.mkdir(parents=True, exist_ok=True)
    tempfile.TemporaryFile(dir=root).close()
    if remains.tail is None:
        pages = remains.pages(() if remains.bundled_through else source.all_logs)
        await succession.begin(remains.log, pages, is_on_trust=bool(found.doubt))
    elif remains.tail.moved_to:
        await succession.follow_moves(remains.log, open_store)
    snapshots = (remains.site.content, marker) if (marker := remains.state.snapshots.marker) else None
    claiming = succession.claim(
        remains.log,
        above=remains.state.bundle.generation,
        snapshots=snapshots,
        is_on_trust=bool(found.doubt),
        mirrors=list(remains.mirrors),
    )
    if found.folders:
        return await claiming, None, found
    reading = asyncio.ensure_future(check(remains, found.snapshot))
    try:
        return await claiming, reading.result() if reading.done() and not reading.exception() else None, found
    finally:
        reading.cancel()


async def _require_replaceable(remains: Remains, source: Source, take_over: bool) -> None:
    may_read_no_tail = remains.tail is None or bool(remains.catalog.log)
    if take_over and not may_read_no_tail:
        if (written := await liveness.writers(remains)) == [remains.site.content]:
            raise ConfigError(f"{source.bundle} is a copy: a cluster writes to {source.snapshots}, and not to it")
        if not written and (node := await liveness.reader_of_original(remains)):
            raise ConfigError(
                f"{source.bundle} is a copy, and a claim of it would not shut the cluster out: {node} reads another"
                " bundle, which is being written. Give the cluster's own bundle_path, or add --drill to practise"
            )
    elif sign := await liveness.sign_of_life(remains):
        cure = (
            "its bundle is of an earlier release, whose nodes --take-over cannot shut out: stop them first"
            if may_read_no_tail
            else "to shut it out for good, add --take-over"
        )
        if remains.tail is None and not remains.bundled_through:
            cure = "with no bundle nothing can shut its nodes out, so stop them first"
        raise ConfigError(f"the cluster is not lost: {sign}. Nothing was changed. To practise, add --drill; {cure}")


async def _export(
    root: Path, settings: Mapping[str, Any], source: Source, found: Survey, log_file: BinaryIO
) -> tuple[bytes, Tail, Findings]:
    chosen, remains = parse_settings(settings), found.remains
    places = [place if name in settings else os.path.abspath(root / "node" / place) for name, place in _places(chosen)]
    for place in places:
        if any(Path(place).is_relative_to(store.place) for store in remains.site.stores):
            raise ConfigError(f"a drill only reads the cluster's places, and {place} lies in one of them")
    content, bundle = map(open_store, places)
    await drill.require_vacant(remains.log.at(content), remains.log.at(bundle))
    generation = remains.state.bundle.generation + 1
    if gathering := _gathering(found):
        secret, findings = await gathering.save(replace(remains.site, content=content, bundle=bundle))
        tail = await succession.begin(remains.log.at(bundle), _pages_of(log_file), generation=generation)
        return secret, tail, findings
    secret = await drill.export(remains, found.snapshot, content, bundle)
    tail = await succession.begin(remains.log.at(bundle), _pages_of(log_file), generation=generation)
    copied = await Remains.open(content, bundle, source.operator_key, open_store)
    copied.state = remains.state
    return secret, tail, await check(copied, found.snapshot)


def _places(settings: Settings) -> list[tuple[str, str]]:
    return [("snapshot_dir", settings.snapshot_dir), ("bundle_path", settings.bundle_path)]


async def _pages_of(log_file: BinaryIO) -> Pages:
    log_file.flush()
    log_file.seek(0)
    for page in seed.read_pages(log_file):
        yield page


def _choose(restorable: dict[str, bool], wanted: str | None, remains: Remains) -> str:
    place, hint = remains.site.content.place, remains.whereabouts
    if not restorable:
        raise ConfigError(f"{place} holds no whole snapshot that this bundle has the keys to{hint}")
    if wanted is not None and wanted not in restorable:
        known = remains.state.snapshots.by_id.get(wanted)
        why = f" ({known.detail})" if known and known.detail else ""
        raise ConfigError(f"{wanted} cannot be restored from {place}{why}; these can: {', '.join(restorable)}{hint}")
    return wanted or max(reversed(restorable), key=restorable.__getitem__)


def _found(
    root: Path,
    addresses: Sequence[str],
    settings: Mapping[str, Any],
    source: Source,
    found: Survey,
    log_file: BinaryIO,
    is_drill: bool,
) -> list[NodeConfig]:
    site, state = found.remains.site, found.remains.state
    inherited = {
        name: value for name, value in state.settings.values.items() if name in (*shared.CHANGEABLE, "encrypt")
    }
    heritage = inherit(state.admissions.authority, site.credentials.signing_key, source.operator_key, drill=is_drill)
    # A machine remembers each node that has run on it by name, so a drill takes none that the real cluster will need.
    first = 10_001 + 10 * secrets.randbelow(8_000) if is_drill else 1
    heads = None if is_drill else _heads(site.cluster, log_file)
    endorsed = [one.signatures for one in state.admissions.by_node.values()]
    ancestor = layout.Ancestor(
        site.cluster, site.credentials, site.operator_key, list(state.nodes), heritage, first, heads, endorsed
    )
    return layout.init_cluster(root, addresses, len(state.shards), shared.bounded(inherited) | dict(settings), ancestor)


def _heads(cluster: str, log_file: BinaryIO) -> list[tuple[int, bytes]]:
    """Of the log of completions, which is a function of the control log."""
    with contextlib.closing(apsw.Connection("")) as scratch:
        ledger = Ledger(state := ClusterState(), Tally(), LedgerStore(scratch, cluster))
        log_file.seek(0)
        for entry in (c.decode(raw) for page in seed.read_pages(log_file) for raw in page):
            state.position = entry.position
            for command in entry.commands:
                state.apply(command)
                ledger.apply(entry, command)
        ledger.show(state.position)  # the lost cluster may have, by an entry that the bundle lacks
        return ledger.book.heads()[0]


def _founding(
    first: NodeConfig,
    given: Mapping[str, Any],
    abandonments: Sequence[Abandonment],
    found: Survey,
    tail: Tail,
    is_drill: bool,
    abandons_ms: int,
) -> list[c.Command]:
    state, position = found.remains.state, found.remains.state.position + len(found.unlogged) + 1
    kept, marker = [found.snapshot] if is_drill else list(found.restorable), found.remains.site.new_marker()
    nodes = first.founders, first.control, first.admin_token_hash
    overlooked = tuple(one.move for one in doubts.overlooked(found.remains, abandonments))
    is_on_trust = bool(found.doubt or found.caveat)
    commands: list[c.Command] = [
        *([c.SeedSettings("", {"encrypt": True})] if found.has_unlogged_encrypt else []),
        c.Restored(
            *nodes,
            found.snapshot,
            kept,
            marker,
            is_drill,
            abandons_ms,
            is_on_trust,
            overlooked,
            found.keeps_write_backups,
        ),
        c.ClaimBundle(tail.origin, tail.generation),
        *entrusting(first, state.admissions),
        *map(c.Withdraw, state.nodes),
    ]
    changes = {name: getattr(first.settings, name) for name in shared.CHANGEABLE if name in given}
    if not (changes.get("bundle_mirrors") or state.settings.values.get("bundle_mirrors")):
        changes.pop("bundle_mirrors", None)
    if changes:
        commands.append(c.ChangeSettings(position, changes, "restore"))
    return commands


def _extend_log(log_file: BinaryIO, found: Survey, founding: list[c.Command]) -> None:
    raw, first = found.remains.last_entry, found.remains.state.position + 1
    entries: list[list[c.Command]] = [[command] for command in found.unlogged]
    for position, commands in enumerate([*entries, founding], first):
        version = c.format_of(commands)  # a restore keeps the cluster's version, and so the way back
        raw = c.encode(c.Entry(version, position, c.link_of(raw), time.time_ns() // 1_000_000, 0, commands))
        seed.write_page(log_file, [raw])


def _plant(folder: Path, log_file: BinaryIO, secret: bytes) -> None:
    log_file.seek(0)
    with open(folder / seed.LOG_FILE, "wb") as planted:
        shutil.copyfileobj(log_file, planted)
        planted.flush()
        os.fsync(planted.fileno())
    write_file(folder / seed.SECRET_FILE, secret.hex().encode(), secret=True)
