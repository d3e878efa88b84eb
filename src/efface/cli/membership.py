"""The commands under `efface cluster` that change the running cluster's nodes, and DIR with them."""

import math
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import click

from efface.api import schemas as s
from efface.base.config import kubernetes, layout
from efface.base.config.authority import public_key_of
from efface.base.config.places import DOES_NOT_JOIN
from efface.base.config.secrets_file import AUDIT_KEY_LABEL, CERTIFICATE_SECRET_LABEL, STILL_HOLDS, SecretsFile
from efface.base.config.settings import NODE_FILE, ConfigError, Member, load, parse_member
from efface.base.errors import Refused, Unavailable
from efface.cli.cluster import cluster, folder_argument, hand_over_manifests
from efface.cli.keys import publish_changes, publish_key, rotate_keys, unlock
from efface.cli.options import confirm, connected, yes_option
from efface.cli.output import counted, printable, remark, say
from efface.cli.recover import recover
from efface.cli.upgrade import finish_upgrade
from efface.cli.uploading import RESEND_REDACTIONS
from efface.client import Client, PartlyRefused
from efface.client.access import read_config
from efface.cluster.control.absences import KEY_LEASE_S
from efface.cluster.etcd import history
from efface.placement.plan import COMPARING

POLL_S = 0.5
START_S = 45.0  # for a node that was started just before the next is added

address_argument = click.argument("address", metavar="HOST:PORT[@ZONE]", default="")
wait_option = click.option("--wait", is_flag=True, help="Show progress until every replica is in its new place.")

cluster.add_command(rotate_keys)
cluster.add_command(publish_key)
cluster.add_command(unlock)
cluster.add_command(recover)
cluster.add_command(finish_upgrade)


@cluster.command()
@folder_argument
@address_argument
@wait_option
def add(folder: Path, address: str, wait: bool) -> None:
    """Admit one more node, and write its folder in DIR. It gets its share once it is started.

    On Kubernetes, give no address, or only @ZONE.
    """
    with _client(folder) as client:
        address = _full_address(client, folder, address)
        name = _admit(client, folder, address, replaces="")
    if wait:
        _follow(folder, lambda nodes: name in nodes and nodes[name].state == "active", until_even=True)
        say(f"{name} has its share.")


@cluster.command()
@folder_argument
@click.argument("name", metavar="NODE")
@yes_option
@wait_option
def remove(folder: Path, name: str, yes: bool, wait: bool) -> None:
    """Move a node's replicas to the others, then destroy its key. The node stops by itself."""
    with _client(folder) as client:
        if _was_never_admitted(client.keys(), folder, name):
            if not yes:
                confirm(f"The cluster has not admitted {name}. Delete {folder / name}?")
            shutil.rmtree(folder / name)
            kubernetes.write_manifests(folder)
            say(f"The cluster has not admitted {name}, so only its folder is deleted.")
            return
        # The cluster no longer lists a node that it has removed, and DIR may not know that yet.
        url = _written_url(folder, name) or _find(client.cluster(), folder, name).url
        _tell_of_wait(client, name)
        if not yes:
            confirm(f"Remove {name} at {url} for good?")
        has_begun = _begin_removal(client, name)
        _bring_up_to_date(client, folder)
    state = "is being removed" if has_begun else "will be removed once its replacement has started"
    say(f"{name} {state}. If it is running, leave it until it stops by itself.")
    _tell_of_bundle(name)
    _see_off(folder, name, wait)


@cluster.command()
@folder_argument
@click.argument("name", metavar="NODE")
@address_argument
@yes_option
@wait_option
def replace(folder: Path, name: str, address: str, yes: bool, wait: bool) -> None:
    """Add a node, in NODE's zone unless another is given, and remove NODE once it has started. NODE may be dead.

    On Kubernetes, give no address, or only @ZONE.
    """
    with _client(folder) as client:
        address = _full_address(client, folder, address)
        node = _find(client.cluster(), folder, name)
        _tell_of_wait(client, name)
        if not yes:
            confirm(f"Replace {name} at {node.url} for good?")
        _admit(client, folder, f"{address}@{node.zone}" if node.zone and "@" not in address else address, name)
    say(f"{name} will then be removed. If it is running, leave it until it stops by itself.")
    _tell_of_bundle(name)
    _see_off(folder, name, wait)


@cluster.command("write-manifests")
@folder_argument
@click.option("--offline", is_flag=True, help="Ask no node, and write what DIR holds.")
def write_manifests(folder: Path, offline: bool) -> None:
    """Write DIR/kubernetes anew, without the nodes that have left and the keys that the nodes have shared out.

    A node cannot overwrite a key in its Secret, so run this when `efface status` asks for it.
    """
    if not kubernetes.workload_of(layout.load_nodes(folder)[0].me):
        raise ConfigError(f"the cluster in {folder} was not made with `efface init --kubernetes`")
    if not offline:
        with _client(folder) as client:
            now = client.cluster()
            _drop_shared_keys(folder, now.warnings)
            _introduce(folder, now.nodes)
            _bring_up_to_date(client, folder)
    hand_over_manifests(folder)


def _drop_shared_keys(folder: Path, warnings: list[str]) -> None:
    """Does in DIR just what each node has tried to do in its own folder."""
    drops = {AUDIT_KEY_LABEL: SecretsFile.seal_audit_key, CERTIFICATE_SECRET_LABEL: SecretsFile.drop_certificate_secret}
    for config in layout.load_nodes(folder):
        for label, drop in drops.items():
            if any(f"{STILL_HOLDS} {label}" in text and config.me.name in _nodes_of(text) for text in warnings):
                drop(SecretsFile(config.folder))
                say(f"The Secret of {config.me.name} is rid of {label}.")


@cluster.command("give-up")
@folder_argument
@click.option("--shard", type=click.IntRange(min=0), required=True, help="The shard that `efface status` calls lost.")
@click.option("--key", type=click.Path(path_type=Path), help="recovery.key, if it is asked for and is not in DIR.")
@yes_option
def give_up(folder: Path, shard: int, key: Path | None, yes: bool) -> None:
    """Stop waiting for a lost shard's replicas, so that its erasures complete.

    It is refilled from the newest snapshot, the bundle's copies of later writes, and any copy on a node that is up.
    """
    if not yes:
        confirm(f"Give up shard {shard}? What was written to it since the newest snapshot may be lost for good.")
    with _client(folder) as client:
        given = client.give_up_shard(shard)
    if given.snapshot:
        say(f"Shard {shard} is given up, and is being refilled from the snapshot {given.snapshot}.")
        lost = f"what was written to it, or deleted from it, after {given.snapshot_at}"
    else:
        say(f"Shard {shard} is given up. There is no snapshot, so it begins again from what is left.")
        lost = "all that it held"
    tenants = counted(len(given.tenants), "tenant")
    if given.has_copies:
        say(f"The recovery bundle has copies of {lost}, for {tenants}. No acknowledged write is lost.")
    else:
        say(f"Lost: {lost}, for {tenants}, unless a node that is up has a copy.")
        say("Send their writes again.")
    for tenant in given.tenants:
        say(f"  {printable(tenant)}")
    if not given.has_copies:
        say(RESEND_REDACTIONS)
    if given.has_copies:
        say("Look at `efface status` once it serves: it warns if the snapshot or a copy proves damaged.")
    elif given.snapshot:
        say("Look at `efface status` once it serves: if the snapshot proves damaged, that gives an earlier time.")
    if given.nodes:
        say(
            f"The keys of {', '.join(given.nodes)} are destroyed once they have been away for evict_after_s. "
            f"That completes {counted(given.open_erasures, 'open erasure')}. `efface status` shows the progress."
        )
    if given.snapshot or given.has_copies:
        _unlock_snapshots(folder, key or folder / "recovery.key")


def _unlock_snapshots(folder: Path, key: Path) -> None:
    with _client(folder) as client:
        try:
            if client.unlock_snapshots(key):
                say(f"Too few shares of the snapshots' key are up, so {key} has opened it.")
        except ConfigError as error:
            raise ConfigError(
                f"the refill waits, since too few shares of the snapshots' key are up: {error}. Start a node that has"
                " a share, or run this again with --key and the cluster's recovery.key"
            ) from None


@cluster.command("rotate-data-key")
@folder_argument
@click.argument("name", metavar="NODE")
@wait_option
def rotate_data_key(folder: Path, name: str, wait: bool) -> None:
    """Destroy the key of a node's replicas, and copy them anew under another. The node keeps running.

    Old blocks of its disk, and copies of its disk, can then no longer be read.
    """
    with _client(folder) as client:
        worn = _find(client.cluster(), folder, name).data_key
        client.rotate_data_key(name)
    say(f"The data key of {name} is being rotated.")
    if wait:
        _follow(folder, lambda nodes: name not in nodes or nodes[name].data_key > worn)
        say(f"{name} has a new data key, and the old one is destroyed.")


@contextmanager
def _client(folder: Path) -> Iterator[Client]:
    layout.load_nodes(folder)
    with connected(folder) as client:
        yield client


def _tell_of_wait(client: Client, name: str) -> None:
    if any(node.name == name and node.state == "away" for node in client.cluster().nodes):
        minutes = math.ceil(min(float(client.settings()["evict_after_s"]), KEY_LEASE_S) / 60)
        say(
            f"{name} is away, and may still be running. Erasures of its shards hide at once, but complete only when it "
            f"has been away for {counted(minutes, 'minute')}, by when it has dropped its key."
        )


def _begin_removal(client: Client, name: str) -> bool:
    """False if the node cannot be spared yet, and goes by itself when the one that replaces it starts."""
    try:
        client.remove_node(name)
    except Refused as refusal:
        if refusal.code != "too_few_nodes" or not _is_outgoing(client.keys(), name):
            raise
        return False
    return True


def _find(known: s.Cluster, folder: Path, name: str) -> s.Node:
    for node in known.nodes:
        if node.name == name:
            return node
    names = ", ".join(node.name for node in known.nodes)
    raise ConfigError(f"the cluster in {folder} has no node {name!r}; its nodes are {names}")


def _member(node: s.Node) -> Member:
    return parse_member(node.name, urlsplit(node.url).netloc + (f"@{node.zone}" if node.zone else ""))


def _is_at(member: Member, asked: Member) -> bool:
    return member == Member(member.name, asked.host, asked.port, asked.zone)


def _full_address(client: Client, folder: Path, given: str) -> str:
    """A pod's address follows from its node's name. After a failure it is that of the folder which was written."""
    configs = layout.load_nodes(folder)
    if not (workload := kubernetes.workload_of(configs[0].me)):
        if not given:
            raise click.UsageError("give the new node's HOST:PORT[@ZONE]")
        return given
    if given[:1] not in ("", "@"):
        raise click.UsageError("this cluster is on Kubernetes, so give no address, or only @ZONE")
    nodes, urls = client.cluster().nodes, _urls(folder)
    running = {node.name for node in nodes if node.state != "added"}
    unfinished = (one.me for one in configs if one.me.name not in running and one.me.url(one.settings.tls) not in urls)
    if written := next(unfinished, None):
        return kubernetes.address(workload.namespace, written.name, written.zone)
    known = [*(config.me for config in configs), *(_member(node) for node in nodes if node.control)]
    return kubernetes.address(workload.namespace, layout.next_name(folder, known)) + given


def _admit(client: Client, folder: Path, address: str, replaces: str) -> str:
    """Running it again after a failure finds the folder that it wrote, and asks for the same node."""
    asked = parse_member("", address)
    _await_second_signer(client, asked)
    known = client.cluster().nodes
    running = {node.name for node in known if node.state != "added"}
    written = [
        config for config in layout.load_nodes(folder) if _is_at(config.me, asked) and config.me.name not in running
    ]
    keys, control = client.keys(), [_member(node) for node in known if node.control]
    staying = sum(not _is_outgoing(keys, node.name) for node in known)
    has_secret = all((admission := keys.nodes[node.name].admission) and admission.certificate_key for node in known)
    config = written[0] if written else layout.add_node(folder, address, control, staying, has_secret=has_secret)
    me = config.me
    _introduce(folder, known, me)
    try:
        _add_in_turn(client, s.NewNode(me.name, me.host, me.port, me.zone, replaces, config.admissions.get(me.name)))
    except Refused as refusal:
        if not written and not isinstance(refusal, PartlyRefused):  # which may have admitted the folder's key
            shutil.rmtree(config.folder)
        raise
    layout.set_urls(folder, [*_urls(folder), me.url(config.settings.tls)])
    start = f" Copy {folder / me.name} to its machine, and start it with: efface node {folder / me.name}"
    say(f"Added {me.name}." + ("" if kubernetes.workload_of(me) else start))
    _bring_up_to_date(client, folder)
    hand_over_manifests(folder)
    return me.name


def _add_in_turn(client: Client, new: s.NewNode) -> None:
    """One node is replaced at a time, and a lost zone has many. It waits while those before it keep starting."""
    awaited, end_s = None, 0.0
    while True:
        try:
            client.add_node(new)
            return
        except Unavailable:
            if not new.replaces:
                raise
            if (ahead := [node.name for node in client.cluster().nodes if node.state == "added"]) != awaited:
                awaited, end_s = ahead, time.monotonic() + START_S * bool(ahead)
                if ahead:
                    remark(f"waiting for {', '.join(ahead)} to start and join, since one node is replaced at a time")
            elif time.monotonic() > end_s:
                raise


def _await_second_signer(client: Client, asked: Member) -> None:
    """With a third node, cluster.pub asks for two signatures, which a lone node could not give."""
    end_s, told = time.monotonic() + START_S, False
    while (keys := client.keys()).authority and keys.signatures < 2:
        now = client.cluster()
        staying = [node for node in now.nodes if not _is_outgoing(keys, node.name)]
        added = [node for node in staying if node.state == "added"]
        if len(staying) - len(added) > 1 or not (others := [n.name for n in added if not _is_at(_member(n), asked)]):
            return
        if time.monotonic() > end_s:
            kept_out = [problem for problem in now.problems if DOES_NOT_JOIN in problem]
            cure = "; ".join(kept_out) or f"start {others[0]} first, or remove it"
            raise ConfigError(f"certificates need two signatures once there is a third node: {cure}")
        if not told:
            remark(f"waiting for {others[0]} to start and join")
        told = True
        time.sleep(POLL_S)


def _is_outgoing(keys: s.Keys, name: str) -> bool:
    return name in keys.nodes and keys.nodes[name].outgoing


def _introduce(folder: Path, known: list[s.Node], *new: Member) -> None:
    """A machine that is rebuilt from DIR must not found the cluster again, and must find the present nodes."""
    peers = list(dict.fromkeys([*(_member(node) for node in known if node.control), *new, *map(_member, known)]))
    have_run = {node.name for node in known if node.state != "added"}
    for config in layout.load_nodes(folder):
        history.introduce(config, peers, config.me.name in have_run)


def _urls(folder: Path) -> list[str]:
    return read_config(folder / layout.CLIENT_FILE).urls


def _written_url(folder: Path, name: str) -> str | None:
    config = load(folder / name) if (folder / name / NODE_FILE).exists() else None
    return config.me.url(config.settings.tls) if config else None


def _was_never_admitted(keys: s.Keys, folder: Path, name: str) -> bool:
    """An `add` that got no clear answer keeps the folder that it wrote, so that it can be run again."""
    written = [config for config in layout.load_nodes(folder) if config.me.name == name and name not in keys.nodes]
    return any(config.cluster_id == keys.cluster and not config.data.exists() for config in written)


def _bring_up_to_date(client: Client, folder: Path) -> None:
    """Makes DIR say what the cluster says of who is to leave, so that a change which is called off leaves no trace."""
    keys, listed = client.keys(), {node.name: node for node in client.cluster().nodes}
    staying = [node for node in listed.values() if not _is_outgoing(keys, node.name)]
    back = layout.mark_removed(folder, {name: node.outgoing for name, node in keys.nodes.items()})
    ways_in = sum(node.state == "active" for node in staying)
    may_stay = {name for name, node in listed.items() if node.state != "leaving"}  # and must outlast another's crash
    gone = {
        listed[name].url if name in listed else _written_url(folder, name)
        for name, node in keys.nodes.items()
        if node.removed or (node.outgoing and ways_in > (name in may_stay))
    } - {node.url for node in staying}
    if urls := [url for url in _urls(folder) if url not in gone] + [one.url for one in staying if one.name in back]:
        layout.set_urls(folder, urls)
    publish_changes(client, folder, keys)
    for name, node in keys.nodes.items():
        if node.removed and node.admission and name not in listed and (folder / name / NODE_FILE).exists():
            _destroy_copy_of_key(folder / name, node.admission.public_key)


def _destroy_copy_of_key(folder: Path, public_key: bytes) -> None:
    try:
        if public_key_of(load(folder).node_signing_key) == public_key:
            SecretsFile(folder).destroy_keys()
    except (OSError, ConfigError) as error:
        remark(f"{folder} is a removed node's, and may still sign: {error}. Destroy that folder.")


def _tell_of_bundle(name: str) -> None:
    say(f"Then withdraw its access to the recovery bundle. With {name}'s folder, a writer there can mislead a restore.")


def _see_off(folder: Path, name: str, wait: bool) -> None:
    if wait:
        _follow_removal(folder, name)
    if (folder / name / NODE_FILE).exists() and (workload := kubernetes.workload_of(load(folder / name).me)):
        if wait:
            hand_over_manifests(folder)
        else:
            say(f"Once {name} has left, run `efface cluster write-manifests {folder}`, and apply what it writes.")
        say(f"Then delete the Secret of {name}, whose key can still sign, and its volume:")
        say(f"  kubectl delete -n {workload.namespace} secret/{workload.name} pvc/{workload.claim}")


def _follow_removal(folder: Path, name: str) -> None:
    _follow(folder, lambda nodes: name not in nodes)
    if layout.load_nodes(folder)[0].settings.encrypt:
        say(f"{name} is removed, and its key is destroyed.")
    else:
        say(f"{name} is removed. Its replicas were not encrypted, so destroy its disk.")


def _nodes_of(problem: str) -> list[str]:
    return problem.partition(": ")[0].split(", ")


def _follow(folder: Path, is_done: Callable[[dict[str, s.Node]], bool], until_even: bool = False) -> None:
    """Tells each new thing that is waited for. Interrupting it stops nothing in the cluster.

    Evening out the nodes gives way to erasures for many minutes, so only a new node's share waits for it.
    Nothing waits for a sick node to get well, once its replicas are in place.
    """
    told = ""
    with _client(folder) as client:
        while True:
            now = client.cluster()
            waiting = [change for change in now.changes if until_even or change != COMPARING]
            sick = {node.name for node in now.nodes if node.state == "sick"}
            is_calm = not waiting and all(sick.issuperset(_nodes_of(problem)) for problem in now.problems)
            waiting = now.problems + waiting
            if is_calm and is_done({node.name: node for node in now.nodes}):
                return _bring_up_to_date(client, folder)
            placed = sum(min(node.replicas, node.wanted) for node in now.nodes)
            line = f"{placed} of {sum(node.wanted for node in now.nodes)} replicas in place: {'; '.join(waiting)}"
            if waiting and line != told:
                remark(told := line)
            time.sleep(POLL_S)
