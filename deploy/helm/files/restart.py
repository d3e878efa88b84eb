"""Restarts, one at a time, each node's pod that differs from its StatefulSet. It stops at one that does not get ready.

The chart's job runs it. It needs only Python, so that it works with the image of any release, as in a rollback.
"""

import json
import ssl
import sys
import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

NODES = "?labelSelector=app.kubernetes.io/name%3Defface"
POLL_S = 1.0
TRY_AGAIN = (404, 409, 429)  # of an eviction: the pod has been replaced, or the disruption budget forbids it for now


class Api:
    def __init__(self, server: str, account: Path) -> None:
        self._server, self._token = server, account / "token"
        self._namespace = (account / "namespace").read_text().strip()
        tls = HTTPSHandler(context=ssl.create_default_context(cafile=account / "ca.crt"))
        self._opener = build_opener(tls, ProxyHandler({}))

    def call(self, group: str, path: str, body: dict | None = None) -> dict:
        # The token is read each time, since it is renewed.
        headers = {"Authorization": f"Bearer {self._token.read_text().strip()}", "Content-Type": "application/json"}
        url = f"{self._server}/{group}/namespaces/{self._namespace}/{path}"
        with self._opener.open(Request(url, body and json.dumps(body).encode(), headers), timeout=30) as reply:
            return json.load(reply)

    def evict(self, pod: dict) -> bool:
        name, same_pod = pod["metadata"]["name"], {"preconditions": {"uid": pod["metadata"]["uid"]}}
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        try:
            self.call("api/v1", f"pods/{name}/eviction", eviction | {"deleteOptions": same_pod})
        except HTTPError as error:
            if error.code not in TRY_AGAIN:
                raise
            return False
        return True


def is_ready(pod: dict | None) -> bool:
    conditions = pod["status"].get("conditions", []) if pod and "deletionTimestamp" not in pod["metadata"] else []
    return any(one["type"] == "Ready" and one["status"] == "True" for one in conditions)


def revision_of(pod: dict) -> str:
    return pod["metadata"]["labels"]["controller-revision-hash"]


def step(api: Api) -> str | None:
    """Evicts at most one pod. Returns what it did or waits for, or None at the end."""
    sets = {f"{one['metadata']['name']}-0": one for one in api.call("apis/apps/v1", "statefulsets" + NODES)["items"]}
    if any(one["status"].get("observedGeneration", 0) < one["metadata"]["generation"] for one in sets.values()):
        return "Waiting for the StatefulSets' controller."
    pods = {one["metadata"]["name"]: one for one in api.call("api/v1", "pods" + NODES)["items"]}
    unready = [name for name in sets if not is_ready(pods.get(name))]
    outdated = [
        name
        for name, one in sets.items()
        if name in pods and revision_of(pods[name]) != one["status"]["updateRevision"]
    ]
    # One that is down already costs nothing to restart, and the change may be what mends it.
    for name in outdated:
        if (name in unready or not unready) and "deletionTimestamp" not in pods[name]["metadata"]:
            return f"Restarting {name}." if api.evict(pods[name]) else f"The disruption budget holds {name} back."
    return f"Waiting until ready: {', '.join(unready)}." if unready else None


def main(server: str, account: str) -> None:
    api, last = Api(server, Path(account)), ""
    while said := step(api):
        if said != last:
            print(last := said, flush=True)
        time.sleep(POLL_S)
    print("Every pod is ready, and up to date. After a new release, run `efface cluster finish-upgrade`.")


if __name__ == "__main__":
    main(*sys.argv[1:])
