"""Runs the `efface` command as `python -m efface`."""

from efface.cli.main import main

main(prog_name="efface")
