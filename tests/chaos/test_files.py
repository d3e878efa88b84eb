import contextlib
import random

import pytest

from efface.chaos import disks, history
from efface.chaos.history import BULK, CALLS, BadHistory, History, Recorder
from tests.chaos.story import ADA, R1, Story, chunk


@pytest.fixture
def recorded(tmp_path):
    story, path = Story(), tmp_path / "history"
    story.put(R1, ADA)
    story.search(R1, chunk(R1))
    history.create(path, story.setup)
    for call in story.calls:
        with contextlib.closing(Recorder(path)) as recorder:
            recorder.add(call)
    return story, path


def test_a_history_gives_back_what_several_recorders_wrote(recorded):
    story, path = recorded
    read = History(path)
    assert read.setup == story.setup
    assert [call for kind in (CALLS, BULK) for block in read.blocks(kind) for call in read.calls(block)] == story.calls


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda whole: whole.replace(b"history-1", b"history-2"), "not in the format"),
        (lambda whole: whole[:-1], "cut short"),
        (lambda whole: whole[:-4] + bytes(4), "damaged"),
    ],
)
def test_a_bad_history_is_refused(recorded, spoil, cause):
    _, path = recorded
    path.write_bytes(spoil(path.read_bytes()))
    with pytest.raises(BadHistory, match=cause):
        read = History(path)
        read.calls(read.blocks(BULK)[0])


def test_the_scan_finds_canaries_in_bytes_and_in_names(tmp_path):
    (tmp_path / "segment").write_bytes(b"\xff\0" + R1.encode() + b"v2\xc0")
    (tmp_path / ADA).touch()
    (tmp_path / "clean").write_bytes(b"zqr12")
    assert disks.scan(tmp_path, [tmp_path]) == {"segment": [f"{R1}v2"], ADA: [ADA]}


@pytest.mark.parametrize("harm", [disks.Disk.flip_bytes, disks.Disk.tear_tails])
def test_harm_lands_on_data_and_not_on_spare_room(tmp_path, harm):
    disk, content = disks.Disk(tmp_path / "n1"), b"x" * 100
    disk.data.mkdir()
    (disk.data / "file").write_bytes(content + bytes(100_000))
    harm(disk, random.Random(1))
    assert (disk.data / "file").read_bytes()[:100] != content
