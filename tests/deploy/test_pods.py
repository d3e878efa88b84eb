"""docs/kubernetes.md, step by step: a real API server makes the chart's pods, and podman runs them from the image."""

import base64
import json
import os
import shlex
import shutil
import tempfile
import tomllib
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from tests.deploy.control_plane import NAMESPACE, PROGRAMS, ControlPlane, control_plane, eventually
from tests.deploy.podman import IMAGE, ROOT, Podman
from tests.deploy.pods import SHARED_CLAIM, Pods
from tests.skips import may_not

MISSING = [name for name in (*PROGRAMS, "podman", "runc", "debootstrap", "ip") if not shutil.which(name)]
pytestmark = [
    pytest.mark.skipif(bool(MISSING), reason=f"needs {', '.join(MISSING)} on PATH"),
    pytest.mark.skipif(os.geteuid() != 0, reason=may_not("bootstrap a system")),
    pytest.mark.timeout(900),
]
INIT = (
    f"init cluster --kubernetes {NAMESPACE} --zone a --zone b --zone c --shards 3 --set stores=1"
    " --set snapshot_dir=/srv/efface/snapshots --set bundle_path=/srv/efface/bundle --set purge_interval_s=1"
)
RESTORE = (
    f"restore cluster --kubernetes {NAMESPACE} --set stores=1 --key lost/recovery.key"
    " --snapshots /srv/efface/snapshots --bundle /srv/efface/bundle"
)


class Operator:
    def __init__(self, folder: Path, plane: ControlPlane, pods: Pods) -> None:
        self.folder, self.plane, self.pods, self._turns = folder, plane, pods, 0
        folder.mkdir()
        shutil.copy(Path(__file__).with_name("main_job.py"), folder)
        (folder / "deploy").symlink_to(ROOT / "deploy")
        (folder / "MINE.yaml").write_text(json.dumps({"image": IMAGE, "sharedClaim": SHARED_CLAIM}))

    def efface(self, arguments: str, beside: str = "") -> str:
        return self.pods.client(self.folder, "efface", *shlex.split(arguments), beside=beside)

    def obey(self, printed: str, nodes: list[int]) -> None:
        """Types the commands that efface has printed, and waits until just these nodes are ready."""
        commands = [line for line in printed.splitlines() if line.startswith(("  kubectl ", "  helm "))]
        assert commands, printed
        copies = [line for line in commands if line.startswith("  kubectl cp ")]
        for command in commands[: len(commands) - len(copies)]:
            self.plane("env", f"--chdir={self.folder}", *shlex.split(command))
        self.await_pods(nodes)
        for *_, source, target in map(shlex.split, copies):
            self.pods.copy(self.folder / source, target)

    def await_pods(self, nodes: list[int]) -> None:
        names = {f"efface-n{node}-0" for node in nodes}
        eventually(lambda: self.plane.get("pods").keys() == names, f"the pods are {names}")
        self.pods.sync()

    def await_ready(self, *nodes: int) -> None:
        for name in (f"efface-n{node}-0" for node in nodes):
            for probe in "startupProbe", "readinessProbe", "livenessProbe":
                eventually(lambda name=name, probe=probe: self.pods.passes(name, probe), f"{name} passes its {probe}")

    def status(self) -> dict:
        return json.loads(self.efface("status -c cluster --json"))

    def do_the_main_job(self) -> None:
        self.pods.client(self.folder, "python", "main_job.py", self._turns)
        self.efface("verify certificate.json --key cluster/cluster.pub")
        self._turns += 1

    def check_all_turns(self) -> None:
        code = f"import main_job as job; job.check([job.Client(job.CONFIG)], {self._turns})"
        self.pods.client(self.folder, "python", "-c", code)


@pytest.fixture
def operator(tmp_path):
    with ExitStack() as stack:
        podman = stack.enter_context(
            closing(Podman(Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))))
        )
        podman.build()
        plane = stack.enter_context(control_plane(tmp_path / "plane"))
        yield Operator(tmp_path / "operator", plane, stack.enter_context(closing(Pods(tmp_path, podman, plane))))


def test_the_charts_pods_erase_and_outlast_a_new_address_a_replacement_and_a_restore(operator):
    plane, pods = operator.plane, operator.pods
    operator.obey(operator.efface(INIT), [1, 2, 3])
    operator.await_ready(1, 2, 3)
    assert plane.get("pods")["efface-n2-0"]["spec"]["nodeSelector"] == {"topology.kubernetes.io/zone": "b"}
    budget = plane.get("poddisruptionbudgets")["efface"]["status"]
    assert (budget["expectedPods"], budget["desiredHealthy"]) == (3, 2)
    operator.do_the_main_job()

    # The Secrets lose the keys that the nodes have shared out, and a pod starts without them at a new address.
    def secrets_are_clean() -> bool:
        operator.obey(operator.efface("cluster write-manifests cluster"), [1, 2, 3])
        files = (plane.get("secrets")[f"efface-n{node}"]["data"]["secrets.toml"] for node in (1, 2, 3))
        held = [tomllib.loads(base64.b64decode(file).decode()) for file in files]
        return not any(one["audit_key"] or one["certificate_secret"] for one in held)

    eventually(secrets_are_clean, "no Secret holds a shared key")
    old_address = pods.address("efface-n1-0")
    plane("kubectl", "delete", "-n", NAMESPACE, "pod/efface-n1-0")
    operator.await_pods([1, 2, 3])
    operator.await_ready(1)
    assert pods.address("efface-n1-0") != old_address
    operator.do_the_main_job()

    # From outside the cluster, through a forwarded port.
    config = operator.folder / "cluster/client.toml"
    inside = config.read_text()
    config.write_text(inside.replace("urls = [", 'urls = ["https://localhost:7700",'))
    added = operator.efface("cluster replace cluster n2 --yes", beside="efface-n1-0")
    config.write_text(config.read_text().replace('"https://localhost:7700",', ""))
    commands, _, clean_up = added.partition("Then delete the Secret")
    assert f"kubectl delete -n {NAMESPACE} secret/efface-n2 pvc/data-efface-n2-0" in clean_up
    operator.obey(commands, [1, 2, 3, 4])
    assert plane.get("pods")["efface-n4-0"]["spec"]["nodeSelector"] == {"topology.kubernetes.io/zone": "b"}
    operator.await_ready(4)
    removed = operator.efface("cluster remove cluster n2 --yes --wait")
    assert eventually(lambda: pods.exit_code("efface-n2-0") is not None, "n2 has stopped by itself")
    operator.obey(removed, [1, 3, 4])
    assert sorted(plane.get("persistentvolumeclaims")) == [f"data-efface-n{node}-0" for node in (1, 3, 4)]
    assert "efface-n2" not in plane.get("secrets")
    operator.await_ready(1, 3, 4)
    operator.do_the_main_job()
    eventually(lambda: not any("still holds" in text for text in operator.status()["warnings"]), "no key is warned of")
    assert [(node["name"], node["state"]) for node in operator.status()["nodes"]] == [
        (name, "active") for name in ("n1", "n3", "n4")
    ]
    restore(operator, [5, 6, 7])


def restore(operator: Operator, nodes: list[int]) -> None:
    operator.efface("snapshot create -c cluster")
    operator.plane("helm", "uninstall", "efface", "-n", NAMESPACE)
    operator.await_pods([])
    (operator.folder / "cluster").rename(operator.folder / "lost")
    operator.obey(operator.efface(RESTORE), nodes)
    operator.await_ready(*nodes)
    for path in operator.folder.glob("cluster/n*/restore.*"):
        path.unlink()
    operator.obey(operator.efface("cluster write-manifests cluster"), nodes)
    assert not any(key.startswith("restore") for key in operator.plane.get("secrets")[f"efface-n{nodes[0]}"]["data"])
    operator.plane("kubectl", "delete", "-n", NAMESPACE, f"pod/efface-n{nodes[0]}-0")
    operator.await_pods(nodes)
    operator.await_ready(*nodes)
    operator.check_all_turns()
