"""`efface cluster rotate-keys`, `publish-key` and `unlock`, and the cluster.pub that goes with a cluster's keys."""

from pathlib import Path

import click
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from efface.api import schemas as s
from efface.base.config import authority, layout, pki, trust
from efface.base.config.files import sync_folder, write_file
from efface.base.config.settings import NODE_FILE, ConfigError, NodeConfig, load
from efface.cli.cluster import folder_argument
from efface.cli.options import connected
from efface.cli.output import remark, say
from efface.client import Client

DRAFT_FILE = f"{authority.KEY_FILE}.new"  # until the cluster and cluster.pub have both gone over to it


@click.command("rotate-keys")
@folder_argument
def rotate_keys(folder: Path) -> None:
    """Endorse each node's own key with a new signing key, and write a new cluster.pub.

    The nodes keep running, and nothing is copied to them. If it is interrupted, run it again.
    """
    template = layout.load_nodes(folder)[0]
    with connected(folder) as client:
        known = client.keys()
        if known.cluster != template.cluster_id:
            raise ConfigError(f"{folder / layout.CLIENT_FILE} leads to another cluster than the one in {folder}")
        members = [_config_of(folder, name, known) for name, node in known.nodes.items() if not node.removed]
        if not (folder / DRAFT_FILE).exists():
            pki.write_private_key(folder / DRAFT_FILE, Ed25519PrivateKey.generate())
        key = authority.read_key(folder / DRAFT_FILE)
        serials = {name: serial for name in known.nodes if (serial := pki.serial(folder / name))}
        earlier = _earlier_keys(known, key, template)
        described = authority.describe(key, template.recovery_public_key, earlier)
        seeds = {config.me.name: config.node_signing_key for config in members}
        admissions = authority.endorse(key, known.cluster, seeds, len(members), has_keepers=template.settings.encrypt)
        secret = authority.certificate_secret(key) if template.settings.encrypt else b""
        client.rotate_keys(s.NewKeys(described, admissions, serials, secret))
        publish(client, folder, key)
    (folder / DRAFT_FILE).replace(folder / authority.KEY_FILE)
    sync_folder(folder)
    say(f"Endorsed {', '.join(admissions)} with {folder / authority.KEY_FILE}. Keep that file off the nodes.")
    say(f"Give auditors the new {folder / trust.FILE}. It also verifies the certificates issued until now.")
    if unknown := [name for name, node in known.nodes.items() if not node.barrable and name not in serials]:
        remark(
            f"etcd cannot be shut on {', '.join(unknown)}: an earlier release issued their TLS certificates, and"
            f" {folder} no longer has them. If a copy of such a folder exists, destroy it, or put it back and run this"
            " again."
        )


@click.command("publish-key")
@folder_argument
def publish_key(folder: Path) -> None:
    """Write a new cluster.pub for the same key. It verifies all certificates so far, and later ones for a year."""
    key = authority.read_key(folder / authority.KEY_FILE)
    with connected(folder) as client:
        publish(client, folder, key)
    say(f"Give auditors the new {folder / trust.FILE}.")


@click.command()
@folder_argument
@click.option("--key", type=click.Path(path_type=Path), help="recovery.key, if it is not in DIR.")
def unlock(folder: Path, key: Path | None) -> None:
    """Give the nodes the keys of which too few shares are left. The recovery key never leaves this machine."""
    key = key or folder / "recovery.key"
    with connected(folder) as client:
        say(f"{key} has opened the missing keys." if client.unlock_snapshots(key) else "The nodes lack no key.")


def publish(client: Client, folder: Path, key: Ed25519PrivateKey) -> None:
    """Writes a cluster.pub that vouches for the log until now, and asks of later certificates what the nodes give."""
    known = client.keys()
    if known.authority is None or known.authority.public_key != key.public_key().public_bytes_raw():
        raise ConfigError("the cluster's signing key was changed meanwhile: run `efface cluster rotate-keys` again")
    heads = [(head.size, bytes.fromhex(head.root)) for head in client.heads()]
    charter = trust.Charter.of(_signatures(known), known.authority.earlier_keys, heads, _outgoing(known))
    write_file(folder / trust.FILE, trust.encode(key, charter))


def publish_changes(client: Client, folder: Path, known: s.Keys) -> None:
    """Until cluster.pub says otherwise, former nodes can sign, and one from a smaller cluster can do so alone."""
    if known.authority is None:
        return
    path = folder / trust.FILE
    charter, changes = _charter_in(path), []
    if charter.signatures < _signatures(known):
        changes.append("Certificates now need the signatures of two nodes.")
    if set(charter.outgoing) != _outgoing(known):
        changes.append("Certificates must be signed by a node that stays.")
    if changes:
        try:
            key = authority.read_key(folder / authority.KEY_FILE)
        except ConfigError as error:  # a node must be removable without it
            remark(f"{path} is out of date: {error}, and run this command again.")
            return
        publish(client, folder, key)
        say(f"{' '.join(changes)} Give auditors the new {path}.")


def _signatures(known: s.Keys) -> int:
    endorsed = (node.admission.signatures for node in known.nodes.values() if node.admission)
    return trust.raised_signatures(known.signatures, endorsed)


def _outgoing(known: s.Keys) -> set[str]:
    return {name for name, node in known.nodes.items() if node.outgoing}


def _charter_in(path: Path) -> trust.Charter:
    try:
        return trust.decode(path.read_bytes()).charter
    except (OSError, ValueError):
        return trust.Charter()


def _config_of(folder: Path, name: str, known: s.Keys) -> NodeConfig:
    """Keys are read from the operator's own files, since a cluster with a shared key cannot say whose a key is."""
    if not (folder / name / NODE_FILE).exists():
        raise ConfigError(f"{name} is a member, and {folder / name} is missing: copy it back, without its data")
    config, admitted = load(folder / name), known.nodes[name].admission
    is_another = admitted and admitted.public_key != authority.public_key_of(config.node_signing_key)
    if (config.cluster_id, config.me.name) != (known.cluster, name) or is_another:
        raise ConfigError(f"{folder / name} is not the folder that {name} runs from")
    return config


def _earlier_keys(known: s.Keys, key: Ed25519PrivateKey, template: NodeConfig) -> tuple[bytes, ...]:
    if known.authority is None:
        return (authority.public_key_of(template.cluster_signing_key),)
    keys = (*known.authority.earlier_keys, known.authority.public_key)
    return tuple(other for other in keys if other != key.public_key().public_bytes_raw())
