"""The operator's own record that bundles were abandoned. One that was away at the time cannot know of it."""

from pathlib import Path
from typing import NamedTuple

from efface.base.config.files import write_file
from efface.base.config.settings import ConfigError

FILE = "abandoned-bundles.txt"


class Abandonment(NamedTuple):
    cluster: str
    move: str  # the operation's id, which every later bundle has in its log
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
    lines = (" ".join(one) + "\n" for one in dict.fromkeys([*read(folder), abandonment]))
    write_file(folder / FILE, "".join(lines).encode())
