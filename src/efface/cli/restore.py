"""`efface restore`: a new cluster from what a lost one left behind."""

import asyncio
from pathlib import Path

import click
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from efface.base.config.layout import CLIENT_FILE
from efface.cli.cluster import split_settings
from efface.proof.documents import rfc3339
from efface.snapshots import restore as restoring


@click.command()
@click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
@click.option(
    "--node", "addresses", metavar="HOST:PORT[@ZONE]", multiple=True, required=True, help="Once for each new node."
)
@click.option("--snapshots", metavar="PLACE", required=True, help="The lost cluster's snapshot_dir, or a copy of it.")
@click.option("--bundle", metavar="PLACE", required=True, help="Its bundle_path, as the cluster left it.")
@click.option(
    "--key", required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path), help="Its recovery.key."
)
@click.option("--snapshot", metavar="ID", help="Which one to load.  [default: the newest that is whole]")
@click.option("--set", "pairs", metavar="KEY=VALUE", multiple=True, help="A setting, as for init. Repeatable.")
def restore(
    folder: Path,
    addresses: tuple[str, ...],
    snapshots: str,
    bundle: str,
    key: Path,
    snapshot: str | None,
    pairs: tuple[str, ...],
) -> None:
    """Write to DIR a cluster that continues a lost one. Starts nothing.

    Once started, it takes over the snapshots and the bundle and shuts the old cluster out. For a drill, give it copies.
    """
    settings = split_settings(pairs) | {"snapshot_dir": snapshots, "bundle_path": bundle}
    done = asyncio.run(restoring.restore(folder, addresses, settings, _operator_key(key), snapshot))
    for config in done.nodes:
        click.echo(f"{config.me.url(config.settings.tls)}  start with: efface node {folder / config.me.name}")
    click.echo(
        f"Clients connect with {folder / CLIENT_FILE}. No data is served until snapshot {done.snapshot} is loaded.\n"
        "What cannot be brought back:\n"
        f"  writes since {rfc3339(done.snapshot_ms)}, subjects added to records included: send them again\n"
        f"  erasures and token changes since {rfc3339(done.log_ms)}: send them again before clients return\n"
        "The old nodes' disks are not part of this cluster, and its certificates do not cover them: destroy them."
    )


def _operator_key(path: Path) -> X25519PrivateKey:
    wrong = click.BadParameter(f"{path} is not an X25519 private key in PEM form", param_hint="--key")
    try:
        key = load_pem_private_key(path.read_bytes(), None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise wrong from error
    if not isinstance(key, X25519PrivateKey):
        raise wrong
    return key
