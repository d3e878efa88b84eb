"""The locks by which a process sees that a node on its host may hold a lease."""

import os
import secrets
import signal

from efface.base import presence
from efface.base.presence import open_presence


def test_a_mark_lasts_until_the_last_process_that_shares_it_has_ended():
    cluster = secrets.token_hex(8)
    node, onlooker, stranger = open_presence(cluster), open_presence(cluster), open_presence("another " + cluster)
    assert node.host and node.host == onlooker.host and onlooker.is_vacant(3)
    node.hold(2)
    assert [onlooker.is_vacant(generation) for generation in (1, 2, 3)] == [True, False, False]
    assert stranger.is_vacant(3)
    node.release()
    assert onlooker.is_vacant(3)
    if not (child := os.fork()):
        signal.pause()
        os._exit(0)
    try:
        node.hold(0)
        node.close()
        os.kill(child, signal.SIGSTOP)
        assert not onlooker.is_vacant(0)
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
    assert onlooker.is_vacant(3)
    onlooker.close()
    stranger.close()


def test_clones_of_one_kernel_are_told_apart_by_their_addresses():
    one, other = open_presence("cluster", "192.0.2.1"), open_presence("cluster", "192.0.2.2")
    assert one.host != other.host
    one.close()
    other.close()


def test_a_clone_on_loopback_lacks_the_traces_of_later_starts(tmp_path, monkeypatch):
    monkeypatch.setattr(presence, "FOLDER", tmp_path)
    earlier = open_presence("cluster")
    image = {path: path.read_bytes() for path in tmp_path.iterdir()}
    later = open_presence("cluster")
    assert earlier.has_trace(later.trace) and not earlier.has_trace(b"")
    for path, content in image.items():
        path.write_bytes(content)
    clone = open_presence("cluster")
    assert clone.host == later.host and clone.has_trace(earlier.trace) and not clone.has_trace(later.trace)
    for each in earlier, later, clone:
        each.close()


def test_no_trace_is_written_through_a_link(tmp_path, monkeypatch):
    monkeypatch.setattr(presence, "FOLDER", tmp_path)
    (other := tmp_path / "other").touch()
    (tmp_path / f"efface-starts-{os.geteuid()}").symlink_to(other)
    node = open_presence("cluster")
    assert node.host and not node.has_trace(node.trace) and not other.read_bytes()
    node.close()


def test_processes_that_see_other_folders_are_on_other_hosts_and_with_none_nothing_is_proved(tmp_path, monkeypatch):
    here = open_presence("cluster")
    monkeypatch.setattr(presence, "FOLDER", tmp_path)
    there = open_presence("cluster")
    monkeypatch.setattr(presence, "FOLDER", tmp_path / "missing")
    nowhere = open_presence("cluster")
    assert there.host != here.host and not nowhere.host and not nowhere.is_vacant(0)
    for each in here, there, nowhere:
        each.close()
