"""What the tests on real nodes share. Every wait is bounded."""

import contextlib
import http.client
import json
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from click.testing import CliRunner, Result

from efface.cli.main import main
from efface.client import Client
from efface.node.local import LocalCluster, NodeGroup

QUIET = {"builtin_workers": False, "workers": 1, "stores": 1, "purge_interval_s": 0.2, "snapshot_interval_s": 0}


@contextlib.contextmanager
def own_cluster(folder: Path, nodes: int = 1, **settings: Any) -> Iterator[tuple[LocalCluster, Client]]:
    """For a test that may harm it. The folder goes even though the test fails."""
    try:
        with LocalCluster(folder / "cluster", nodes, **QUIET | settings) as group, Client(group.client_toml) as client:
            group.wait_healthy()
            yield group, client
    finally:
        shutil.rmtree(folder / "cluster", ignore_errors=True)


def within(limit_s: float, look: Callable[[], Any], pause_s: float = 0.2) -> Any:
    """The first true result, or the last false one."""
    end_s = time.monotonic() + limit_s
    while not (found := look()) and time.monotonic() < end_s:
        time.sleep(pause_s)
    return found


def efface(nodes: NodeGroup, *arguments: object, token: str | None = None) -> Result:
    environment = {"EFFACE_CONFIG": str(nodes.client_toml), "EFFACE_TOKEN": token}
    return CliRunner().invoke(main, list(map(str, arguments)), None, environment, catch_exceptions=False)


def once(nodes: NodeGroup, method: str, path: str, body: Any = None, node: int = 0, limit_s: float = 30) -> tuple:
    """The status and the reply of one try at one node. The status is 0 if no reply came."""
    me = nodes.configs[node].me
    body = body if isinstance(body, bytes | None) else json.dumps(body, ensure_ascii=False).encode()
    with contextlib.closing(http.client.HTTPConnection(me.host, me.port, timeout=limit_s)) as connection:
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {nodes.token}"})
            response = connection.getresponse()
            reply = response.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
    return response.status, json.loads(reply) if reply.startswith(b"{") else reply.decode()


def ticket(name: str, *subjects: str, text: str = "hello", **fields: Any) -> dict[str, Any]:
    return {"id": name, "subjects": list(subjects), "chunks": [{"text": text}], **fields}
