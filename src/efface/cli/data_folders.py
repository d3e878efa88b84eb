"""Opens the data folders that `efface restore` is given, and changes no byte in them."""

import contextlib
import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

import apsw
import click

from efface.base.config import ownership
from efface.base.config.settings import NODE_FILE, load
from efface.base.disk import ReadOnlyDisk
from efface.cluster.control import commands as c
from efface.cluster.control import local_log
from efface.cluster.control.local_log import LocalLog
from efface.cluster.etcd import wal
from efface.cluster.etcd.notes import NOTES_FILE, whole_notes
from efface.node import databases
from efface.snapshots.folders.inputs import BUNDLE, Folder, Inputs

OPEN_FILES = 16  # of each folder, and there may be hundreds


def surviving_log(data: Path) -> LocalLog:
    if not _log_files(data):
        raise click.BadParameter(f"{data} is not the data folder of a node", param_hint="--log")
    if (log := _copy_of_log(data)) is None:
        raise click.BadParameter(f"the log in {data} is damaged", param_hint="--log")
    return log


def read_folders(paths: Sequence[Path], without: Sequence[str], given_up: Sequence[int]) -> Inputs:
    homes = [data.absolute().parent for data in paths if (data.absolute().parent / NODE_FILE).exists()]
    config = load(homes[0]) if homes and BUNDLE in without else None
    return Inputs([_read_folder(data, BUNDLE in without) for data in dict.fromkeys(paths)], without, given_up, config)


def _read_folder(data: Path, asks_etcd: bool) -> Folder:
    if not (data / databases.FOLDER).is_dir():
        hint = f": give {data / 'data'}" if (data / NODE_FILE).exists() else ""
        raise click.BadParameter(f"{data} is not the data folder of a node{hint}", param_hint="--folder")
    disk, home = ReadOnlyDisk(data, OPEN_FILES), data.absolute().parent
    if (owner := ownership.owner_of(disk, data)) is None:
        if not (home / NODE_FILE).exists():
            problem = f"{data} does not say whose it is: put it into that node's folder, beside {NODE_FILE}"
            raise click.BadParameter(problem, param_hint="--folder")
        config = load(home)
        owner = config.cluster_id, config.me.name
    notes = max(whole_notes(data / NOTES_FILE), key=lambda notes: notes.serial, default=None)
    was_doubted = bool(notes and (notes.is_old or notes.unvouched or notes.was_trusted))
    if longer := _copy_of_log(data) if asks_etcd else None:
        longer.append([(c.decode(raw), raw) for raw in wal.entries_after(data, longer.tip())])
    return Folder(str(data), *owner, disk, _copy_of_log(data), was_doubted, longer)


class _Copies(databases.Databases):
    def _on_error(self, code: int, _: str) -> None:
        """A node would end at once. Here the call that met the damage raises."""


def _log_files(data: Path) -> list[Path]:
    return list((data / databases.FOLDER).glob(f"{local_log.DATABASE}.db*"))


def _copy_of_log(data: Path) -> LocalLog | None:
    """A copy, since opening a database changes it. It holds no personal data. None if it is empty or damaged."""
    scratch = Path(click.get_current_context().with_resource(tempfile.TemporaryDirectory()))
    copies = _Copies(scratch)
    for file in _log_files(data):
        shutil.copyfile(file, scratch / databases.FOLDER / file.name)
    with contextlib.suppress(apsw.Error, ValueError):
        database = copies.open(local_log.DATABASE)
        if database.pragma("quick_check") == "ok" and (log := LocalLog(database)).tip().position:
            return log
    return None
