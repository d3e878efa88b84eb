"""`efface custodian`: stores outside the cluster."""

import gc
import pkgutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, Literal, get_args

import click
import msgspec
import tomli_w

from efface.api.outside import NAME, NAME_RULE, Attestation, Custodian, Level
from efface.base.config.files import write_file
from efface.base.errors import Refused
from efface.cli.exits import Exit, Stop
from efface.cli.options import ID, RETRY_S, confirm, connected, json_option, tenant_argument, with_client, yes_option
from efface.cli.output import counted, print_json, remark, say, table
from efface.client import Client
from efface.client.access import config_file, read_config
from efface.outside import Fields, Purger, Report, Store, StoreError, WrongStore
from efface.outside.overlap import rival_among, unseen_among
from efface.outside.purger import POLL_S
from efface.outside.store import Fingerprint

PROGRESS_S = 2.0

Kind = Literal["postgres", "valkey", "opensearch"]
# Each kind's class, and the option that says which part of the server is meant.
_ADAPTERS: dict[Kind, tuple[str, str]] = {
    "postgres": ("efface.outside.postgres:PostgresTable", "table"),
    "valkey": ("efface.outside.valkey:ValkeyCache", "prefix"),
    "opensearch": ("efface.outside.opensearch:OpenSearchIndex", "index"),
}


class _Described(msgspec.Struct, forbid_unknown_fields=True):
    kind: Kind
    url: str
    part: str
    fields: Fields


class _File(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """All that a purger needs. It also serves as a client.toml, with the custodian's token."""

    urls: list[str]
    token: str
    store: _Described
    ca: str | None = None


def _checked_name(_ctx: click.Context, _param: click.Parameter, name: str) -> str:
    if not NAME.fullmatch(name):
        raise click.BadParameter(NAME_RULE)
    return name


_name_argument = click.argument("name", callback=_checked_name)
_file_option = click.option(
    "--file", type=click.Path(dir_okay=False, path_type=Path), help="The purger's file.  [default: NAME.custodian.toml]"
)


@click.group()
def custodian() -> None:
    """Erase from a table, cache or index outside the cluster."""


@custodian.command()
@_name_argument
@click.option("--postgres", metavar="URL", help="A PostgreSQL server, with --table.")
@click.option("--table", help="The table, spelled as in SQL.")
@click.option("--valkey", metavar="URL", help="A Valkey or Redis server, with --prefix.")
@click.option("--prefix", help="How the names of the cache's hashes begin.")
@click.option("--opensearch", metavar="URL", help="An OpenSearch server, with --index.")
@click.option("--index", help="The index or alias.")
@click.option("--tenant", "tenants", type=ID, multiple=True, help="The rows' tenant. Several need --tenant-field.")
@click.option("--tenant-field", metavar="FIELD", help="Holds each row's tenant. With no --tenant, all are covered.")
@click.option("--record", metavar="FIELD", help="Holds the id of the record that the row was made from.")
@click.option("--subject", "subjects", metavar="FIELD", multiple=True, help="Holds a subject, or a list. Repeatable.")
@click.option("--subject-separator", metavar="TEXT", help="What parts several people in one value; '' if nothing does.")
@click.option("--literal-ids", is_flag=True, help="Take ids such as NULL or 8052.0 as meant, not as damaged.")
@click.option("--revision", metavar="FIELD", help="Holds that record's revision or time. Needed for redactions.")
@click.option("--sources", metavar="FIELD", help="In place of those three: a JSON list of {id, subjects, revision}.")
@click.option("--keys", metavar="FIELD", default="efface_keys", show_default=True, help="Gets each row's keys.")
@click.option("--replace", is_flag=True, help="The custodian's store has moved here, and no row is left where it was.")
@click.option("--apart", is_flag=True, help="Where it cannot be checked: no other tenants' custodian has these rows.")
@_file_option
@yes_option
@with_client
def add(
    client: Client,
    name: str,
    tenants: tuple[str, ...],
    file: Path | None,
    replace: bool,
    apart: bool,
    yes: bool,
    **given: Any,
) -> None:
    """Take over a store: give each row its keys, and make erasures wait for the store. Run it again to resume.

    With no store it only adds the custodian and prints its token, for a purger of your own.
    """
    if (described := _describe(tenants, given)) is None:
        known = _find(client, name)
        say(client.put_custodian(name, _with_earlier(known, tenants), if_version=known.version).token)
        return
    file = file or Path(f"{name}.custodian.toml")
    earlier = _read(file) if file.exists() else None
    with _opened(described) as store:
        _require_own_store(client, name, store, earlier, replace, apart)
        store.check()
        if not yes:
            confirm(
                f"Rows of people and records that are erased or deleted will be deleted from {described.part!r}. Go on?"
            )
        store.prepare()
        config = read_config(path := config_file(click.get_current_context().params["config"]))
        content = _File(config.urls, "", described, config.ca and str((path.parent / config.ca).resolve()))
        content.token = earlier.token if earlier else ""
        _write(file, content)  # first, so that no custodian is left without its file, and a running purger finds it
        covered = _with_earlier(known := _find(client, name), tenants)
        is_as_known = (known.tenants, known.store) == (covered, store.fingerprint)
        if not (is_as_known and _is_valid(file, name, content.token)):
            content.token = client.put_custodian(name, covered, store=store.fingerprint, if_version=known.version).token
            _write(file, content)
        if replace and earlier and earlier.store.part != described.part:
            store.disown(earlier.store.part)
        report = Purger(client, name, store, progress=_progress()).run_once()
    _tell(report)
    if report.is_stuck:
        raise Stop(
            Exit.FAILED, f"{name} is added, but some of its tenants could not be swept", "Mend that, and run it again."
        )
    say(f"Erasures now wait for {name}. Keep its purger running: efface custodian run {name} --file {file}")


def _require_own_store(
    client: Client, name: str, store: Store, earlier: _File | None, replace: bool, apart: bool
) -> None:
    """A custodian stands for one store, and the custodians of one store agree on which tenant each row is of."""
    given, stores = Fingerprint.parse(store.fingerprint), {each.name: each.store for each in client.custodians()}
    if (known := stores.pop(name, None)) == "" and earlier and not replace:
        with _opened(earlier.store) as former:
            known = former.fingerprint
    is_new = Fingerprint.parse(known or "")[:2] != given[:2]
    if known is not None and is_new and not replace:
        raise Stop(
            Exit.BAD_INPUT,
            f"the custodian {name} exists, and is not known to have this store with this --tenant or --tenant-field",
            "Each store needs a custodian of its own. If all of this one's rows are now here, add --replace.",
        )
    unseen = unseen_among(store, stores) if is_new and not apart else []  # first, since a purger may show up meanwhile
    if other := rival_among(store, stores):
        raise Stop(
            Exit.BAD_INPUT,
            f"the custodian {other} has rows of this store under other tenants, so each would delete the other's rows",
            "Give each a part that the other's prefix, pattern or alias does not reach, or use a --tenant-field.",
        )
    if (unknown := [other for other, its in stores.items() if not its]) and (note := store.inner_note()):
        raise Stop(
            Exit.NOT_YET,
            f"{note} shows that another custodian has some of these rows, and the store of {unknown[0]} is not known",
            "Run its purger of this release first, or remove that note if its custodian is retired.",
        )
    if doubted := unseen or (unknown if unknown and not apart and store.doubtful_note() else []):
        raise Stop(
            Exit.NOT_YET,
            f"nothing shows whether these rows are also those of {', '.join(doubted)}, under other tenants",
            "Run each one's purger first. If you have checked that they share no rows with this store, add --apart.",
        )


def _describe(tenants: tuple[str, ...], given: dict[str, Any]) -> _Described | None:
    stores = {kind: (given.pop(kind), given.pop(part)) for kind, (_, part) in _ADAPTERS.items()}
    if not (tenants or given["tenant_field"]):
        raise click.UsageError("give the rows' --tenant, or the --tenant-field that names each row's")
    if not (chosen := [kind for kind, options in stores.items() if options != (None, None)]):
        if any(given[field] for field in ("record", "subjects", "revision", "sources")):
            raise click.UsageError("name the store with --postgres, --valkey or --opensearch")
        return None
    kind, (url, part) = chosen[0], stores[chosen[0]]
    if len(chosen) > 1 or url is None or not part:
        raise click.UsageError(
            "name one store: --postgres and --table, --valkey and --prefix, or --opensearch and --index"
        )
    if len(tenants) > 1 and not given["tenant_field"]:
        raise click.UsageError("a store with several tenants needs the --tenant-field that names each row's")
    try:
        return _Described(kind, url, part, Fields(tenant=None if given["tenant_field"] else tenants[0], **given))
    except ValueError as error:
        raise click.UsageError(str(error).replace("`subjects`", "`subject`")) from error


def _find(client: Client, name: str) -> Custodian:
    """One that does not exist has no tenants."""
    return next((each for each in client.custodians() if each.name == name), Custodian(name, [], False, 0, 0))


def _with_earlier(known: Custodian, tenants: tuple[str, ...]) -> list[str] | None:
    """Dropping a tenant says that its rows are gone, which `add` must never say by omission."""
    return sorted({*known.tenants, *tenants}) if tenants and known.tenants is not None else None


def _is_valid(file: Path, name: str, token: str) -> bool:
    if not token:
        return False
    with connected(file, token=token) as client:
        try:
            return bool(client.custodian(name))
        except Refused:
            return False


def _write(file: Path, content: _File) -> None:
    write_file(file, tomli_w.dumps(msgspec.to_builtins(content)).encode(), secret=True)


def _read(file: Path) -> _File:
    try:
        return msgspec.toml.decode(file.read_bytes(), type=_File)
    except OSError as error:
        raise Stop(
            Exit.BAD_INPUT, f"cannot read {file}: {error.strerror}", "`efface custodian add` writes it."
        ) from error
    except (msgspec.DecodeError, ValueError) as error:
        raise Stop(Exit.BAD_INPUT, f"{file} is not a custodian's file: {error}") from error


@contextmanager
def _opened(described: _Described) -> Iterator[Store]:
    try:
        adapter = pkgutil.resolve_name(_ADAPTERS[described.kind][0])
    except ImportError as error:
        raise Stop(Exit.FAILED, f"{error}; install efface with the extra `{described.kind}`") from error
    try:
        with closing(adapter(described.url, described.part, described.fields)) as store, rare_collections():
            yield store
    except StoreError as error:
        raise Stop(Exit.FAILED, str(error)) from error


@contextmanager
def rare_collections() -> Iterator[None]:
    """Pages of rows hold no cycles, and the garbage collector's passes over them would take half of a sweep's time."""
    usual = gc.get_threshold()
    gc.set_threshold(200_000)
    try:
        yield
    finally:
        gc.set_threshold(*usual)


def _progress() -> Callable[[Report], None]:
    shown_s = time.monotonic()

    def show(report: Report) -> None:
        nonlocal shown_s
        if time.monotonic() >= shown_s + PROGRESS_S:
            shown_s = time.monotonic()
            remark(f"The {report.passed or 'purger'} has read {counted(report.read, 'row')}.")

    return show


def _tell(report: Report) -> None:
    parts = [f"read {counted(report.read, 'row')} in a {report.passed}"] * bool(report.passed)
    parts += [f"gave {counted(report.labelled, 'row')} keys"] * bool(report.labelled)
    parts += [f"deleted {counted(report.deleted, 'row')}"] * bool(report.deleted or report.tasks or report.passed)
    parts += [f"confirmed {counted(report.tasks, 'task')} as {report.level}"] * bool(report.tasks)
    parts += [f"still found {counted(report.remaining, 'erased row')}"] * bool(report.remaining)
    if parts:
        say(f"The purger {', '.join(parts)}.")
    for warning in report.warnings:
        remark(f"Warning: {warning}")
    if report.copies:
        places = ", ".join(copy.description for copy in report.copies)
        remark(f"Warning: these may still hold erased rows, so certificates list them as not checked: {places}.")


@custodian.command()
@_name_argument
@_file_option
@click.option("--once", is_flag=True, help="Do what is owed now, and end.")
@click.option("--check", is_flag=True, help="Check every row first, as each start does.")
@click.option("--physical", is_flag=True, help="Also rewrite the table's files, which locks it. Only for PostgreSQL.")
@click.option(
    "--every",
    "poll_s",
    type=click.FloatRange(0.01, 86_400),
    default=POLL_S,
    show_default=True,
    metavar="SECONDS",
    help="The pause between rounds.",
)
def run(name: str, file: Path | None, once: bool, check: bool, physical: bool, poll_s: float) -> None:
    """Run a store's purger: it deletes erased rows, looks again, and confirms. It may be stopped at any moment."""
    file = file or Path(f"{name}.custodian.toml")
    while not _purge(name, file, once, check, physical, poll_s):
        remark(f"Going on with what {file} now says.")


def _purge(name: str, file: Path, once: bool, check: bool, physical: bool, poll_s: float) -> bool:
    """Returns False if `add` has described the store anew meanwhile."""
    content = _read(file)
    if physical and content.store.kind != "postgres":
        raise click.UsageError("--physical is only for PostgreSQL")
    if not content.token:
        raise Stop(Exit.BAD_INPUT, f"{file} has no token, since `efface custodian add` did not finish; run that again")
    with connected(file, RETRY_S, token=content.token) as client, _opened(content.store) as store:
        purger = Purger(client, name, store, physical=physical, progress=_progress())
        if once:
            _tell(report := purger.run_once(check=check))
            if report.is_stuck or client.custodian(name).owes_sweep:
                raise Stop(Exit.NOT_YET, "the custodian still owes work; run the command again")
        else:
            signal.signal(signal.SIGTERM, lambda *_: click.get_current_context().exit())
            try:
                purger.run(
                    poll_s=poll_s, check=check, on_round=_tell, on_failure=lambda why: remark(f"Will try again: {why}")
                )
            except WrongStore:
                if _read(file).store == content.store:
                    raise
                return False
    return True


@custodian.command("list")
@json_option
@with_client
def list_custodians(client: Client, as_json: bool) -> None:
    """List the custodians, and what each owes."""
    custodians = client.custodians()
    if as_json:
        print_json(custodians)
        return
    rows = [
        (
            one.name,
            ", ".join(one.tenants or ["(all)"]),
            "owed" if one.owes_sweep else "done",
            one.tasks,
            one.erasures,
            ", ".join(one.stuck),
        )
        for one in custodians
    ]
    click.echo(table(["CUSTODIAN", "TENANTS", "SWEEP", "TASKS", "OPEN ERASURES", "STUCK TENANTS"], rows))


@custodian.command()
@_name_argument
@click.option("--tenant", "tenants", type=ID, multiple=True, help="Take only this tenant from it. Repeatable.")
@click.option("--abandon", is_flag=True, help="The rows may still be there. All later certificates will say so.")
@yes_option
@with_client
def remove(client: Client, name: str, tenants: tuple[str, ...], abandon: bool, yes: bool) -> None:
    """Retire a custodian, on your word that its store's rows are gone. The store is not touched."""
    had = (known := client.custodian(name)).tenants or []
    if unknown := [tenant for tenant in tenants if tenant not in had]:
        raise Stop(Exit.BAD_INPUT, f"{name} has no list of tenants with {unknown[0]} in it")
    if not yes and abandon:
        confirm(f"Every later certificate of its tenants will list {name} as abandoned. Type its name to go on", name)
    elif not yes:
        confirm(
            f"Erasures will no longer reach {name}. Are {'those tenants' + chr(39) if tenants else 'its'} rows gone?"
        )
    if tenants and (kept := [tenant for tenant in had if tenant not in tenants]):
        client.put_custodian(name, kept, abandon=abandon, if_version=known.version)
        say(f"Took {counted(len(had) - len(kept), 'tenant')} from the custodian {name}.")
    else:
        client.retire_custodian(name, abandon=abandon)
        say(f"{'Abandoned' if abandon else 'Retired'} the custodian {name}.")


@custodian.command()
@tenant_argument
@click.argument("record", type=ID)
@click.option("--subject", "subjects", type=ID, multiple=True, required=True, help="A person in it. Repeatable.")
@click.option("--revision", type=click.IntRange(0), help="The revision that your row is made from.")
@with_client
def register(client: Client, tenant: str, record: str, subjects: tuple[str, ...], revision: int | None) -> None:
    """Print a record's key. The record is created empty if it is absent."""
    [result] = client.register(tenant, [{"id": record, "subjects": subjects, "revision": revision}])
    if not result.key:
        why = "the tenant has no custodian" if result.status == "stored" else f"its status is `{result.status}`"
        raise Stop(Exit.FAILED, f"the record has no key: {why}")
    say(result.key)


@custodian.command()
@tenant_argument
@click.argument("keys", type=ID, nargs=-1, required=True)
@with_client
def gate(client: Client, tenant: str, keys: tuple[str, ...]) -> None:
    """Print the gate's verdicts on some keys, as JSON."""
    print_json(client.gate(tenant, keys))


@custodian.command()
@_name_argument
@with_client
def work(client: Client, name: str) -> None:
    """Print a custodian's tasks and sweep as JSON, for a purger of your own."""
    print_json(client.custodian_work(name))


@custodian.command("confirm")
@_name_argument
@click.argument("tokens", type=ID, nargs=-1, required=True)
@click.option("--level", type=click.Choice(get_args(Level)), default="logical", show_default=True)
@click.option("--store", default="", metavar="FINGERPRINT", help="Of the store and the fields that you have read.")
@click.option("--serial", type=click.IntRange(0), default=0, help="The number that you keep in the store.")
@with_client
def confirm_work(client: Client, name: str, tokens: tuple[str, ...], level: Level, store: str, serial: int) -> None:
    """Say that a fresh look has found no row for these tasks, or that this sweep is done."""
    receipts = [Attestation(token, 0, level) for token in tokens]
    if "void" in client.custodian_receipts(name, receipts, store=store, serial=serial):
        raise Stop(Exit.FAILED, "a token, --store or --serial is out of date; ask for the custodian's work again")
    say(f"Confirmed {counted(len(tokens), 'token')}.")
