"""The operator's own record that bundles were abandoned. One that was away at the time cannot know of it."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from efface.base.config.files import write_file
from efface.base.config.settings import ConfigError

FILE = "abandoned-bundles.txt"


class Abandonment(NamedTuple):
    cluster: str
    move: str  # the id of a move or a restore, which every later bundle has in its log
    successor: str


def read(folder: Path) -> list[Abandonment]:
    try:
        lines = (folder / FILE).read_text("utf-8-sig").splitlines()
        return [Abandonment(*line.strip().split(maxsplit=2)) for line in lines if line.strip()]
    except FileNotFoundError:
        return []
    except (TypeError, UnicodeError):
        raise ConfigError(f"{folder / FILE} is damaged: each line has a cluster, an operation and a place") from None


def add(folder: Path, abandonment: Abandonment) -> None:
    _write(folder, dict.fromkeys([*read(folder), abandonment]))


def remove(folder: Path, abandonment: Abandonment) -> None:
    if others := [one for one in read(folder) if one.move != abandonment.move]:
        _write(folder, others)
    else:
        (folder / FILE).unlink(missing_ok=True)


def _write(folder: Path, abandonments: Iterable[Abandonment]) -> None:
    write_file(folder / FILE, "".join(" ".join(one) + "\n" for one in abandonments).encode())
