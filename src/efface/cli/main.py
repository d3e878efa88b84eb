"""The entry point. A command's module is imported only when it runs, and a user's mistake is one line of text."""

import pkgutil
from collections import Counter
from typing import Any

import click

from efface.base.config.settings import ConfigError
from efface.base.errors import LaterFormat, Refused, Unavailable

COMMANDS = {
    "bench": "efface.cli.bench:bench",
    "chaos": "efface.cli.chaos:chaos",
    "init": "efface.cli.cluster:init",
    "found": "efface.cli.cluster:found",
    "node": "efface.cli.cluster:node",
    "up": "efface.cli.cluster:up",
    "restore": "efface.cli.restore:restore",
    "verify": "efface.cli.verify:verify",
    "cluster": "efface.cli.membership:cluster",
    "custodian": "efface.cli.custodians:custodian",
    "demo": "efface.cli.demo:demo",
    "import": "efface.cli.importing:import_file",
    "export": "efface.cli.exporting:export",
    "expire": "efface.cli.expiring:expire",
    "retention": "efface.cli.retention:retention",
    "tenants": "efface.cli.exporting:tenants",
    "search": "efface.cli.search:search",
    "erase": "efface.cli.erase:erase",
    "erasure": "efface.cli.erasure:erasure",
    "request": "efface.cli.requests:request",
    "hold": "efface.cli.holds:hold",
    "aliases": "efface.cli.aliases:aliases",
    "bridge": "efface.cli.bridge:bridge",
    "status": "efface.cli.operate:status",
    "settings": "efface.cli.settings:settings",
    "snapshot": "efface.cli.operate:snapshot",
    "condense": "efface.cli.operate:condense",
    "jobs": "efface.cli.jobs:jobs",
    "reembed": "efface.cli.jobs:reembed",
    "token": "efface.cli.tokens:token",
    "audit": "efface.cli.feeds:audit",
    "events": "efface.cli.feeds:events",
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        return pkgutil.resolve_name(COMMANDS[cmd_name]) if cmd_name in COMMANDS else None

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        name, command, rest = super().resolve_command(ctx, args)
        if command and not ctx.resilient_parsing:
            _refuse_repeats(click.Context(command, ctx, name), rest)
        return name, command, rest

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # click ends quietly when the reader of the output has gone
        except (ConfigError, LaterFormat, Refused, Unavailable, OSError) as error:
            raise click.ClickException(str(error)) from error


def _refuse_repeats(ctx: click.Context, args: list[str]) -> None:
    """click keeps only the last value of an option that is given twice, so a list or a person would be dropped."""
    _, rest, given = ctx.command.make_parser(ctx).parse_args([*args])
    for option, count in Counter(given).items():
        takes_one = isinstance(option, click.Option) and (option.secondary_opts or not option.is_flag)
        if count > 1 and takes_one and not option.multiple:
            names = " or ".join([max(option.opts, key=len), *option.secondary_opts])
            raise click.UsageError(f"{names} is given {count} times, and takes one value", ctx)
    if isinstance(ctx.command, click.Group) and rest and (inner := ctx.command.get_command(ctx, rest[0])):
        _refuse_repeats(click.Context(inner, ctx, rest[0]), rest[1:])


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120})
@click.version_option(package_name="efface")
def main() -> None:
    """Erase people from a live search cluster, and prove that every derived copy is gone."""
