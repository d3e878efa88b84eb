"""Commands that make a cluster's folder and run its nodes."""

import asyncio
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from efface.base.config import kubernetes, layout, pki, restore_log
from efface.base.config.exposure import unencrypted
from efface.base.config.places import unshared_places
from efface.base.config.settings import NODE_FILE, ConfigError, NodeConfig, load, parse_settings
from efface.base.errors import Unavailable
from efface.bundle import backups, founding
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.stores.places import open_store
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle
from efface.cli.exits import reading_input
from efface.proof.documents import rfc3339

DEFAULT_NODES = 3
DEFAULT_PORT = 7700

folder_argument = click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
_shards = click.option("--shards", type=int, help=f"Shards in the cluster.  [default: {layout.DEFAULT_SHARDS}]")
_settings = click.option(
    "--set", "pairs", metavar="KEY=VALUE", multiple=True, help="A setting; see docs/configuration.md. Repeatable."
)


def founder_options(command: Callable[..., None]) -> Callable[..., None]:
    options = (
        click.option("--node", "addresses", metavar="HOST:PORT[@ZONE]", multiple=True, help="Once for each new node."),
        click.option("--kubernetes", "namespace", metavar="NAMESPACE", help="Instead of --node: run there, by Helm."),
        click.option("--nodes", type=click.IntRange(3, 999), help=f"How many pods.  [default: {DEFAULT_NODES}]"),
        click.option("--zone", "zones", multiple=True, help="A zone to spread the pods over. Repeatable."),
    )
    for option in reversed(options):
        command = option(command)
    return command


def founder_addresses(
    addresses: tuple[str, ...], namespace: str | None, nodes: int | None, zones: tuple[str, ...]
) -> tuple[str, ...]:
    if bool(addresses) == (namespace is not None):
        raise click.UsageError("give either --node, once for each node, or --kubernetes")
    if addresses and (nodes or zones):
        raise click.UsageError("--nodes and --zone go with --kubernetes")
    return addresses if namespace is None else kubernetes.founders(namespace, nodes or DEFAULT_NODES, zones)


@click.command()
@folder_argument
@founder_options
@_shards
@_settings
def init(
    folder: Path,
    addresses: tuple[str, ...],
    namespace: str | None,
    nodes: int | None,
    zones: tuple[str, ...],
    shards: int | None,
    pairs: tuple[str, ...],
) -> None:
    """Write a new cluster's settings and credentials to DIR. Starts nothing."""
    with reading_input():
        addresses, settings = founder_addresses(addresses, namespace, nodes, zones), split_settings(pairs)
        if namespace is not None:
            settings = kubernetes.settings_for_pods(settings)
        configs = layout.init_cluster(folder, addresses, shards, settings)
    for text in unencrypted(configs[0].settings, configs[0].founders):
        click.echo(f"Warning: {text}.", err=True)
    if text := unshared_places(configs[0].founders, configs[0].written_places):
        click.echo(f"Warning: {text}.", err=True)
    try:
        _allow_founding(configs[0])
    except Unavailable as failure:
        click.echo(f"Warning: {failure}.", err=True)
    if not hand_over_manifests(folder):
        for config in configs:
            click.echo(f"{config.me.url(config.settings.tls)}  start with: efface node {folder / config.me.name}")
    click.echo(f"Clients connect with {folder / layout.CLIENT_FILE}.")
    click.echo(f"Keep {folder / 'recovery.key'} offline: a lost cluster cannot be restored without it.")


def hand_over_manifests(folder: Path) -> bool:
    """Writes them, and says how to apply them. False if the cluster is not on Kubernetes."""
    if not (namespace := kubernetes.write_manifests(folder)):
        return False
    place = folder / kubernetes.FOLDER
    click.echo("Apply the nodes' Secrets, and then the chart, with your own values in MINE.yaml:")
    click.echo(f"  kubectl apply --server-side -f {place / kubernetes.SECRETS_FILE}")
    click.echo(
        f"  helm upgrade --install efface deploy/helm -n {namespace} -f {place / kubernetes.VALUES_FILE} -f MINE.yaml"
    )
    if copies := kubernetes.log_copies(folder):
        click.echo("A restored node waits for its log. Once the pods run, copy it to each that lacks it:")
        click.echo("\n".join(f"  {command}" for command in copies))
    return True


def _allow_founding(config: NodeConfig) -> None:
    try:
        founding.allow(config)
    except Unavailable as failure:
        raise Unavailable(
            f"{config.me.name} will wait for `efface found {config.folder}`, since its bundle_path cannot be used"
            f" from here: {failure}"
        ) from None


@click.command()
@folder_argument
def found(folder: Path) -> None:
    """Let the only node of a new cluster start for the first time. DIR is its folder, such as cluster/n1.

    `efface init` does this itself. Run it where the node sees its bundle_path if that place was made later, or the
    folder was copied without it. Never run it for a cluster that has had data: the node would found a second one.
    """
    from efface.cluster.etcd import history

    with reading_input():
        config = _node_in(folder)
        if history.had_data(config) or history.known_peers(config):
            raise ConfigError(f"{config.me.name} has run before. To begin anew, run `efface init` in a new folder")
        if not founding.is_lone_founder(config):
            click.echo(f"{config.me.name} does not found its cluster alone, so it needs no word. Nothing was changed.")
            return
        founding.allow(config)
    click.echo(
        f"{config.me.name} may now found its cluster, with the recovery bundle in {config.settings.bundle_path}."
    )


@click.command()
@folder_argument
@click.option("--data", type=click.Path(file_okay=False, path_type=Path), help="Its state.  [default: DIR/data]")
@click.option("--parent", type=int, hidden=True, help="Stop when this process is no longer the parent.")
def node(folder: Path, data: Path | None, parent: int | None) -> None:
    """Run one node in the foreground. DIR is a node's folder, such as cluster/n1."""
    # numpy's BLAS reads these when it is first imported, and a node already has a process for each core.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")
    with reading_input():
        config = load(folder, data)
    restore_log.await_copy(config, partial(click.echo, err=True))
    from efface.node import processes, supervisor

    supervisor.run_node(config, processes.run, parent=parent)


@click.command()
@folder_argument
@click.option("--nodes", type=click.IntRange(1, 99), help=f"Nodes in a new cluster.  [default: {DEFAULT_NODES}]")
@click.option(
    "--port", type=int, help=f"The first node's port; the others follow at 50 apart.  [default: {DEFAULT_PORT}]"
)
@_shards
@_settings
def up(folder: Path, nodes: int | None, port: int | None, shards: int | None, pairs: tuple[str, ...]) -> None:
    """Run a whole cluster on this machine until interrupted, making DIR first if needed."""
    from efface.node.local import run_all

    with reading_input():
        _provide(folder, nodes, port, shards, split_settings(pairs))
    run_all(folder, click.echo)


def _provide(folder: Path, nodes: int | None, port: int | None, shards: int | None, settings: dict[str, str]) -> None:
    """Makes such a cluster, or checks that the one which is there fits."""
    if not (folder / layout.CLIENT_FILE).exists():
        addresses = layout.loopback_addresses(DEFAULT_PORT if port is None else port, nodes or DEFAULT_NODES)
        _allow_founding(layout.init_cluster(folder, addresses, shards, settings)[0])
    configs = layout.load_nodes(folder)
    first, asked = configs[0], parse_settings(settings)
    wishes = [("--nodes", nodes, len(configs)), ("--port", port, first.me.port), ("--shards", shards, first.shards)]
    wishes += [(key, getattr(asked, key), getattr(first.settings, key)) for key in settings]
    for name, wanted, found in wishes:
        if wanted not in (None, found):
            raise ConfigError(f"{folder} already holds a cluster, whose {name} is {found} and not {wanted}")


@click.group()
def cluster() -> None:
    """Look after a cluster's nodes and credentials."""


@cluster.command("rotate-certs")
@folder_argument
def rotate_certs(folder: Path) -> None:
    """Give every node in DIR a new TLS key and certificate."""
    for config in layout.load_nodes(folder):
        expiry = pki.issue(config.folder.parent, config.me)
        click.echo(f"{config.me.name}: node.key and node.pem renewed until {expiry:%Y-%m-%d}")
    if not hand_over_manifests(folder):
        click.echo("Copy both files to each node's machine. The nodes take them up as they run.")


@cluster.command("trust-backup")
@folder_argument
@click.option("--bundle", "place", metavar="PLACE", help="Where the copy is.  [default: the node's bundle_path]")
@click.option("--moved", is_flag=True, help="It is no backup: the cluster was stopped, and then copied to this path.")
def trust_backup(folder: Path, place: str | None, moved: bool) -> None:
    """Let the nodes start on a copy of the recovery bundle, on your word. DIR is a node's folder, such as cluster/n1.

    Only the original is sure to hold every erasure, so make up for all since a backup was made: first place the legal
    holds again, and then repeat the erasures. All later certificates say that they rest on your word.
    """
    with reading_input():
        config = _node_in(folder)
    asyncio.run(_trust_backup(config, place or config.settings.bundle_path, moved))


async def _trust_backup(config: NodeConfig, place: str, is_moved: bool) -> None:
    from efface.cluster.bundling.provenance import accept_move
    from efface.cluster.control import commands as c

    first = Bundle.of(config, open_store(place if "://" in place else os.path.abspath(place)))
    bundle = (await follow_moves(first, open_store, only_reads=True))[0]
    tail, place = await whole_tail(bundle), bundle.store.place
    times_ms = [c.decode(page[-1]).at_ms async for page in bundle.pages(tail, max(tail.position - 1, 0))]
    if not await (accept_move(bundle, open_store) if is_moved else backups.trust(bundle)):
        click.echo(f"The recovery bundle in {place} is the original, so it needs no word. Nothing was changed.")
        return
    if is_moved:
        click.echo(f"The nodes may now start on the bundle in {place}. Never start those of the original again.")
        return
    click.echo(f"The nodes may now start on the copy in {place}. Later certificates say that they rest on your word.")
    for at_ms in times_ms:
        click.echo(f"Its log ends at {rfc3339(at_ms)}. So {backups.REDO}.")
    click.echo("Retention is paused until you have sent the lost writes again, and run `efface retention resume`.")
    click.echo(
        "If their data folders are newer than the copy, they may take a full snapshot and destroy all earlier ones,"
        " since the copy may have the keys of erased people."
    )


def _node_in(folder: Path) -> NodeConfig:
    """The folder is a node's, or a cluster's."""
    return load(folder) if (folder / NODE_FILE).exists() else layout.load_nodes(folder)[0]


def split_settings(pairs: tuple[str, ...]) -> dict[str, str]:
    for pair in pairs:
        if "=" not in pair:
            raise ConfigError(f"a setting is given as KEY=VALUE, not {pair!r}")
    return dict(pair.split("=", 1) for pair in pairs)
