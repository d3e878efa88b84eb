"""What deploy/helm needs of a cluster's folder: a Secret for each node, and the chart's values.

A node's host name tells its StatefulSet and its namespace, so the folder keeps no other record of them.
"""

import itertools
import math
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from efface.base.config import layout, restore_log
from efface.base.config.files import write_file
from efface.base.config.settings import PLACE_KEYS, ConfigError, Member, NodeConfig, Settings, parse_settings

FOLDER = "kubernetes"
SECRETS_FILE = "secrets.json"
VALUES_FILE = "values.json"
PORT = 7700
SHARED = Path("/srv/efface")  # where the chart mounts `sharedClaim`
VOLUME = Path("/var/lib/efface")  # where it mounts a node's own claim
SECRET_BYTES = 1 << 20  # the most that Kubernetes takes

_LABEL = r"[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?"
_HOST = re.compile(rf"({_LABEL})-0\.efface\.({_LABEL})\.svc")


class Workload(NamedTuple):
    name: str  # of a node's StatefulSet and of its Secret
    namespace: str

    @property
    def pod(self) -> str:
        return f"{self.name}-0"

    @property
    def claim(self) -> str:
        return f"data-{self.pod}"


def workload_of(member: Member) -> Workload | None:
    return Workload(found[1], found[2]) if (found := _HOST.fullmatch(member.host)) else None


def address(namespace: str, node: str, zone: str = "") -> str:
    if not re.fullmatch(_LABEL, namespace):
        raise ConfigError(f"{namespace!r} is no namespace: it has up to 63 small letters, digits and dashes")
    return f"efface-{node}-0.efface.{namespace}.svc:{PORT}" + (zone and f"@{zone}")


def founders(namespace: str, count: int, zones: Sequence[str]) -> tuple[str, ...]:
    """Their addresses. They take the zones in turn."""
    in_turn = itertools.islice(itertools.cycle(zones or [""]), count)
    return tuple(address(namespace, layout.OWN_NAME, zone) for zone in in_turn)


def settings_for_pods(given: Mapping[str, str], places: Mapping[str, str] | None = None) -> dict[str, Any]:
    """The machine that runs `init` says nothing of the pods, so whatever would follow from it must be given.

    A restore keeps the `places` that it reads.
    """
    known = {**given, **(places or {})}
    if missing := [key for key in ("stores", *PLACE_KEYS) if key not in known]:
        raise ConfigError(
            f"--kubernetes needs --set for {', '.join(missing)}. Let stores be four fifths of a pod's cores, up to 8;"
            f" it cannot change later. A place is s3://BUCKET/PREFIX, or a folder under {SHARED}"
        )
    settings = parse_settings(known)
    for key, path in _folders(settings):
        if SHARED not in Path(os.path.normpath(path)).parents:
            raise ConfigError(f"pods share only {SHARED}, so {key} must lie under it, or be s3://BUCKET/PREFIX")
    # A pod's name may still lead to its last address when it starts.
    return {"listen": "0.0.0.0", "workers": math.ceil(settings.stores * 5 / 12), **given}


def _folders(settings: Settings) -> list[tuple[str, Path]]:
    mirrors = [("bundle_mirrors", Path(place)) for place in settings.mirrors if "://" not in place]
    return [(key, path) for key, path in settings.paths().items() if key in PLACE_KEYS] + mirrors


def write_manifests(root: Path) -> str | None:
    """Returns the namespace, if the cluster is on Kubernetes. A node that is leaving stays until it has left."""
    if not workload_of(layout.load_nodes(root)[0].me):
        return None
    configs = layout.load_nodes(root, with_leaving=True)
    pods = [(config, workload) for config in configs if (workload := workload_of(config.me))]
    secrets = {"apiVersion": "v1", "kind": "List", "items": [_secret(*pod) for pod in pods]}
    settings = pods[0][0].settings
    values = {
        "namespace": pods[0][1].namespace,
        "tls": settings.tls,
        "needsSharedClaim": bool(_folders(settings)),
        "nodes": [{"name": workload.name, "zone": config.me.zone, "port": config.me.port} for config, workload in pods],
    }
    (root / FOLDER).mkdir(exist_ok=True)
    for name, content in {SECRETS_FILE: secrets, VALUES_FILE: values}.items():
        text = msgspec.json.format(msgspec.json.encode(content)) + b"\n"
        write_file(root / FOLDER / name, text, secret=name == SECRETS_FILE)
    return pods[0][1].namespace


def _secret(config: NodeConfig, workload: Workload) -> dict[str, Any]:
    paths = sorted(path for path in config.folder.iterdir() if path.is_file() and not path.name.startswith("."))
    data = dict(map(_entry, paths))
    if sum(map(len, data.values())) > SECRET_BYTES:
        raise ConfigError(f"the files in {config.folder} are over the {SECRET_BYTES >> 20} MiB that a Secret can hold")
    return {
        "apiVersion": "v1",
        "kind": "Secret",
        "metadata": {"name": workload.name, "namespace": workload.namespace},
        "data": data,
    }


def _entry(path: Path) -> tuple[str, bytes]:
    if path.name == restore_log.FILE:
        return restore_log.DIGEST_FILE, restore_log.digest(path)
    return path.name, path.read_bytes()


def log_copies(root: Path) -> list[str]:
    """The commands that bring a restore's log to the pods that wait for it."""
    logs = [(workload_of(config.me), root / config.me.name / restore_log.FILE) for config in layout.load_nodes(root)]
    return [
        f"kubectl cp -n {workload.namespace} {path} {workload.pod}:{VOLUME / path.name}"
        for workload, path in logs
        if workload and path.exists()
    ]
