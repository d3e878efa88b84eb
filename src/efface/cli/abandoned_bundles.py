"""Keeps `abandoned-bundles.txt` for the commands that leave a bundle behind, or says how to do it by hand."""

import contextlib
from pathlib import Path

import click

from efface.base.config import abandonments
from efface.base.config.abandonments import FILE, Abandonment
from efface.base.config.settings import ConfigError


def note(folder: Path, abandonment: Abandonment) -> None:
    try:
        abandonments.add(folder, abandonment)
        advice = f"Keep {folder / FILE}"
    except (OSError, ConfigError) as error:
        advice = f"{error}. Put the line `{' '.join(abandonment)}` into {FILE}"
    click.echo(f"{advice} beside every copy of recovery.key, so that no restore takes the old bundle.", err=True)


def withdraw(folder: Path, abandonment: Abandonment) -> None:
    with contextlib.suppress(OSError, ConfigError):  # as when it was noted
        abandonments.remove(folder, abandonment)
    click.echo(f"Nothing was abandoned, so no copy of {FILE} should keep the line with {abandonment.move}.", err=True)
