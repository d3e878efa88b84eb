"""How far a loader has come, kept in a file so that a long load can go on after it has been interrupted."""

from pathlib import Path


class Bookmark:
    """Jobs are numbered from 0, and may end out of order. With no path, nothing is kept."""

    def __init__(self, path: Path | None) -> None:
        self._path, self._done_early = path, set[int]()
        self.first_undone = int(path.read_text()) if path and path.exists() else 0

    def note_done(self, job: int) -> None:
        self._done_early.add(job)
        while self.first_undone in self._done_early:
            self._done_early.remove(self.first_undone)
            self.first_undone += 1
        if self._path:
            (draft := self._path.with_suffix(".new")).write_text(str(self.first_undone))
            draft.replace(self._path)
