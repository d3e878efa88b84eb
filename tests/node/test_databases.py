"""No damaged page of a node's databases is believed, wherever it lies."""

import contextlib
import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock, patch

import apsw
import pytest

from efface.base import bad_blocks
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog, empty_write_ahead_log
from efface.node import page_checks
from efface.node.databases import FOLDER, Databases
from efface.node.page_checks import PAGE_BYTES, _WriteAheadLog

ROWS = [(number, bytes([number + 1]) * 300 * number) for number in range(24)]


class Quiet(Databases):
    def _on_error(self, code, _):
        """A node's process would end here."""


def filled(data):
    db = Quiet(data).open("log")
    db.execute("CREATE TABLE rows (number INTEGER PRIMARY KEY, value BLOB)")
    for row in ROWS:
        db.execute("INSERT INTO rows VALUES (?, ?)", row)
    return db


def rows(data):
    """As another process finds them. None if it meets damage."""
    with contextlib.suppress(apsw.Error), contextlib.closing(Quiet(data).open("log")) as db:
        return db.execute("SELECT * FROM rows").fetchall()


def flipped(content):
    for at in (20, *range(0, len(content), 509)):
        yield at, bytes([content[at] ^ 1])


def zeroed(content):
    for size in PAGE_BYTES, 3 * PAGE_BYTES:
        yield from ((at, bytes(len(content[at : at + size]))) for at in range(0, len(content), PAGE_BYTES))


@contextlib.contextmanager
def overwritten(path, at, data):
    with path.open("r+b", buffering=0) as file:
        content = file.read()
        file.seek(at)
        file.write(data)
        yield
        file.seek(0)
        file.write(content)


@pytest.mark.parametrize("fault", ["a bad page", "one failure", "an absent disk"])
def test_only_a_page_that_keeps_failing_on_a_disk_that_answers_condemns_the_databases(tmp_path, fault, monkeypatch):
    filled(tmp_path).close()
    failures, codes = [], []

    def failing(folder, read, *rest):
        def read_or_fail():
            if read.args[1] == PAGE_BYTES and not (failures and fault == "one failure"):
                failures.append(1)
                raise apsw.IOError("disk I/O error")
            return read()

        return bad_blocks.read_own(folder, read_or_fail, *rest)

    monkeypatch.setattr(page_checks, "read_own", failing)
    monkeypatch.setattr(Quiet, "_on_error", lambda _, code, __: codes.append(code))
    if fault == "an absent disk":
        monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    with pytest.raises(OSError, match="Input/output") if fault == "an absent disk" else contextlib.nullcontext():
        assert rows(tmp_path) == (ROWS if fault == "one failure" else None)
    assert (apsw.SQLITE_IOERR_DATA in codes) == (fault == "a bad page")


@pytest.mark.parametrize("damages", [flipped, zeroed])
@pytest.mark.parametrize("name", ["log.db", "log.db-wal"])
def test_a_reader_gets_the_right_rows_or_none(tmp_path, name, damages):
    with contextlib.closing(filled(tmp_path)) as db:
        if name == "log.db":
            db.pragma("wal_checkpoint", "truncate")
        path, met = tmp_path / FOLDER / name, 0
        for at, data in damages(path.read_bytes()):
            with overwritten(path, at, data):
                found = rows(tmp_path)
            assert found in (ROWS, None), at
            met += found is None
        assert met and rows(tmp_path) == ROWS


def test_a_damaged_page_is_not_copied_from_the_write_ahead_log_under_a_new_checksum(tmp_path):
    with contextlib.closing(filled(tmp_path)) as db:
        path = tmp_path / FOLDER / "log.db-wal"
        with overwritten(path, path.stat().st_size - 100, b"\xff"), pytest.raises(apsw.CorruptError):
            empty_write_ahead_log(db)


def test_a_transaction_that_outgrows_the_cache_is_no_damage(tmp_path):
    with contextlib.closing(filled(tmp_path)) as db:
        db.pragma("cache_size", 2)
        for end in "ROLLBACK", "COMMIT":
            db.execute("BEGIN")
            for _ in range(3):
                db.execute("UPDATE rows SET value = randomblob(9000)")
            db.executemany("REPLACE INTO rows VALUES (?, ?)", ROWS)
            db.execute(end)
            assert rows(tmp_path) == ROWS


def test_damage_after_a_crash_lays_no_old_page_over_newer_ones(tmp_path):
    (live := tmp_path / "live").mkdir()
    with contextlib.closing(filled(live)) as db:
        empty_write_ahead_log(db)
        for at, data in list(flipped((live / FOLDER / "log.db-wal").read_bytes()))[::16]:
            shutil.copytree(live, crashed := tmp_path / "crashed", ignore=shutil.ignore_patterns("*-shm"))
            with (crashed / FOLDER / "log.db-wal").open("r+b") as file:
                file.seek(at)
                file.write(data)
            assert rows(crashed) == ROWS, at
            shutil.rmtree(crashed)


@contextlib.contextmanager
def held_back(data):
    """The database has all but the last commit, and the write-ahead log still has every frame."""
    data.mkdir()
    with contextlib.closing(filled(data)) as db, contextlib.closing(Quiet(data).open("log")) as reader:
        reader.execute("BEGIN; SELECT count(*) FROM rows").fetchall()
        db.execute("CREATE TABLE later (value)")
        empty_write_ahead_log(db)
        yield data / FOLDER / "log.db-wal"


def after_crash(live, crashed):
    shutil.rmtree(crashed, ignore_errors=True)
    shutil.copytree(live, crashed, ignore=shutil.ignore_patterns("*-shm"))
    return crashed / FOLDER / "log.db-wal"


@pytest.mark.parametrize("damages", [flipped, zeroed])
def test_damage_after_a_crash_is_not_believed_though_a_reader_held_the_checkpoint_back(tmp_path, damages):
    with held_back(live := tmp_path / "live") as log:
        for at, data in list(damages(log.read_bytes()))[::7]:
            with after_crash(live, crashed := tmp_path / "crashed").open("r+b") as file:
                file.seek(at)
                file.write(data)
            assert Quiet(crashed).is_condemned() or rows(crashed) == ROWS, at


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_write_ahead_log_may_be_gone_only_if_all_of_it_was_copied(tmp_path, is_deleted):
    def is_condemned_without_it():
        log = after_crash(live, crashed := tmp_path / "crashed")
        log.unlink(missing_ok=True) if is_deleted else log.write_bytes(b"")
        return Quiet(crashed).is_condemned()

    with held_back(live := tmp_path / "live"):
        assert is_condemned_without_it()
    assert not is_condemned_without_it()
    with contextlib.closing(Quiet(live).open("log")) as db:
        db.execute("INSERT INTO later VALUES (1)")
        empty_write_ahead_log(db)
        assert not is_condemned_without_it()


def test_a_checkpoint_by_another_thread_notes_how_far_the_log_must_be_sound(tmp_path):
    (live := tmp_path / "live").mkdir()
    with contextlib.closing(filled(live)) as db, contextlib.closing(Quiet(live).open("log")) as copier:
        for number in 1, 2:
            db.execute("UPDATE rows SET value = randomblob(9000) WHERE number = ?", (number,))
            with ThreadPoolExecutor() as thread:
                thread.submit(copier.pragma, "wal_checkpoint", "passive").result()
            log = after_crash(live, crashed := tmp_path / "crashed")
            assert not Quiet(crashed).is_condemned()
            os.truncate(log, PAGE_BYTES)
            assert Quiet(crashed).is_condemned()


def test_a_failed_sync_in_a_checkpoint_by_another_thread_is_a_failure_of_the_database(tmp_path):
    with contextlib.closing(filled(tmp_path)) as db, contextlib.closing(Quiet(tmp_path).open("log")) as copier:

        def checkpoint():
            db.execute("UPDATE rows SET value = randomblob(9000) WHERE number = 1")
            with ThreadPoolExecutor() as thread:
                thread.submit(copier.pragma, "wal_checkpoint", "passive").result()

        checkpoint()
        with patch("os.fdatasync", side_effect=OSError(5, "Input/output error")), pytest.raises(apsw.IOError):
            checkpoint()


def test_half_a_minute_of_a_burst_is_appended_with_no_sync(tmp_path):
    with contextlib.closing(Quiet(tmp_path).open("log")) as db:
        log = LocalLog(db)
        with patch("os.fdatasync") as sync:
            for position in range(1, 600):
                erasures = [c.Erase(bytes(16), b"", os.urandom(16), b"\0", None, "") for _ in range(6)]
                log.append([(entry := c.Entry(c.FORMAT, position, b"", 0, 0, erasures), c.encode(entry))])
        assert sync.call_count == 0


def test_a_power_cut_may_take_the_frames_after_a_checkpoint(tmp_path):
    with held_back(live := tmp_path / "live") as log, contextlib.closing(Quiet(live).open("log")) as db:
        synced = log.stat().st_size
        db.execute("INSERT INTO later VALUES (zeroblob(20000))")
        with after_crash(live, crashed := tmp_path / "crashed").open("r+b") as file:
            file.seek(synced)
            file.write(bytes(PAGE_BYTES))
        assert not Quiet(crashed).is_condemned() and rows(crashed) == ROWS
    with contextlib.closing(Quiet(live).open("log")) as db:  # a new log, whose header a power cut takes
        db.execute("DELETE FROM later")
        after_crash(live, crashed).write_bytes(bytes(PAGE_BYTES))
    assert not Quiet(crashed).is_condemned() and rows(crashed) == ROWS


def test_sqlite_writes_a_frames_header_after_its_page(tmp_path):
    """The note of a commit relies on that."""
    spy = patch.object(_WriteAheadLog, "xWrite", autospec=True, side_effect=_WriteAheadLog.xWrite)
    with contextlib.closing(filled(tmp_path)) as db, spy as write:
        db.execute("DELETE FROM rows WHERE number = 1")
    page_at, header_at = (call.args[2] for call in write.call_args_list[-2:])
    assert header_at < page_at
