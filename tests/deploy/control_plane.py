"""A real Kubernetes API server and controller manager on loopback. There is no kubelet, so pods stay pending."""

import contextlib
import json
import os
import secrets
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import rsa

from efface.base.config import pki
from efface.cluster.etcd.binary import find_etcd
from efface.node import ports
from tests.deploy.podman import run

NAMESPACE = "support"
PROGRAMS = ("helm", "kubectl", "kube-apiserver", "kube-controller-manager")


def eventually(condition: Callable[[], object], what: str, patience_s: float = 120.0):
    deadline = time.monotonic() + patience_s
    while not (found := condition()):
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)
    return found


class ControlPlane:
    def __init__(self, folder: Path, port: int) -> None:
        self.url, self.certificate = f"https://127.0.0.1:{port}", folder / "apiserver.crt"
        # Nothing of the user's own configuration is read, so no other cluster can be reached.
        self._environment = {"PATH": os.environ["PATH"], "HOME": str(folder), "KUBECONFIG": str(folder / "config")}

    def __call__(self, *command: object) -> str:
        return run(*command, env=self._environment)

    def succeeds(self, *command: str) -> bool:
        return subprocess.run(command, env=self._environment, capture_output=True, check=False).returncode == 0

    def get(self, kind: str) -> dict[str, dict]:
        listed = json.loads(self("kubectl", "get", kind, "--namespace", NAMESPACE, "--output", "json"))
        return {one["metadata"]["name"]: one for one in listed["items"]}

    @contextlib.contextmanager
    def running(self, log: Path, program: str, **flags: object) -> Iterator[None]:
        command = [program, *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items())]
        with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file, env=self._environment) as child:
            try:
                yield
            finally:
                child.kill()


@contextlib.contextmanager
def control_plane(folder: Path) -> Iterator[ControlPlane]:
    """Its namespace admits only pods that meet the restricted standard."""
    folder.mkdir()
    port, marker = ports.reserve_block()
    plane, token, key = ControlPlane(folder, port), secrets.token_hex(), folder / "accounts.key"
    pki.write_private_key(key, rsa.generate_private_key(65537, 2048))
    (folder / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    server = {"server": plane.url, "certificate-authority": str(plane.certificate)}
    config = {
        "apiVersion": "v1",
        "kind": "Config",
        "current-context": "test",
        "clusters": [{"name": "test", "cluster": server}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
    }
    (folder / "config").write_text(json.dumps(config))
    etcd_url = f"http://127.0.0.1:{port + 1}"
    etcd = plane.running(
        folder / "etcd.log",
        find_etcd(None).path,
        data_dir=folder / "etcd",
        listen_client_urls=etcd_url,
        advertise_client_urls=etcd_url,
        listen_peer_urls=f"http://127.0.0.1:{port + 2}",
    )
    api = plane.running(
        folder / "api.log",
        "kube-apiserver",
        etcd_servers=etcd_url,
        bind_address="127.0.0.1",
        advertise_address="127.0.0.1",
        endpoint_reconciler_type="none",
        secure_port=port,
        authorization_mode="RBAC",
        cert_dir=folder,
        token_auth_file=folder / "tokens.csv",
        service_account_issuer="test",
        service_account_key_file=key,
        service_account_signing_key_file=key,
        service_cluster_ip_range="198.51.100.0/24",
    )
    controllers = plane.running(
        folder / "controllers.log",
        "kube-controller-manager",
        kubeconfig=folder / "config",
        secure_port=0,
        leader_elect="false",
        controllers="statefulset,disruption,serviceaccount,garbagecollector,pvc-protection",
    )
    with marker, etcd, api:
        eventually(lambda: plane.succeeds("kubectl", "get", "--raw", "/readyz"), "the API server is ready")
        with controllers:
            plane("kubectl", "create", "namespace", NAMESPACE)
            plane("kubectl", "label", "namespace", NAMESPACE, "pod-security.kubernetes.io/enforce=restricted")
            eventually(lambda: plane.get("serviceaccounts"), "the controllers run")
            yield plane
