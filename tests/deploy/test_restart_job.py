"""The chart's job, with its own account against a real API server. The test stands in for the kubelet's reports."""

import contextlib
import json
import shutil
import subprocess
import sys
import time

import pytest

from tests.deploy.control_plane import NAMESPACE, PROGRAMS, ControlPlane, control_plane, eventually
from tests.deploy.podman import ROOT

MISSING = [name for name in PROGRAMS if not shutil.which(name)]
pytestmark = pytest.mark.skipif(bool(MISSING), reason=f"needs {', '.join(MISSING)} on PATH")
PODS = [f"efface-n{node}-0" for node in (1, 2, 3)]


def images(plane: ControlPlane) -> list[str | None]:
    pods = plane.get("pods")
    return [pods[name]["spec"]["containers"][0]["image"] if name in pods else None for name in PODS]


def report(plane: ControlPlane, name: str, is_ready: bool) -> None:
    status = {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}]}}
    plane("kubectl", "patch", "-n", NAMESPACE, "pod", name, "--subresource=status", "--patch", json.dumps(status))


@contextlib.contextmanager
def the_job(plane: ControlPlane, folder):
    """Runs the one job's command here, with the files that Kubernetes would mount."""
    ((name, job),) = plane.get("jobs").items()
    pod = job["spec"]["template"]["spec"]
    (account := folder / f"{name}-{time.monotonic()}").mkdir()
    (account / "namespace").write_text(NAMESPACE)
    (account / "token").write_text(plane("kubectl", "create", "token", "-n", NAMESPACE, pod["serviceAccountName"]))
    shutil.copy(plane.certificate, account / "ca.crt")
    (account / "pod.json").write_text(
        json.dumps({"apiVersion": "v1", "kind": "Pod", "metadata": {"name": name}, "spec": pod})
    )
    plane("kubectl", "create", "-n", NAMESPACE, "--dry-run=server", "-f", account / "pod.json")  # it is restricted too
    command = [sys.executable, *pod["containers"][0]["command"][1:], plane.url, account]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as running:
        try:
            yield running
        finally:
            running.kill()


def says(job: subprocess.Popen, line: str) -> bool:
    return any(said.startswith(line) for said in job.stdout)


def test_pods_restart_in_turn_and_a_rollback_mends_one_that_does_not_get_ready(tmp_path):
    places = "--set=snapshot_dir=/srv/efface/snapshots", "--set=bundle_path=/srv/efface/bundle"
    init = ["init", tmp_path / "cluster", "--kubernetes", NAMESPACE, "--set=stores=1", *places]
    subprocess.run([sys.executable, "-m", "efface", *init], check=True, capture_output=True)
    values = "-f", tmp_path / "cluster/kubernetes/values.json", "--set=sharedClaim=shared"

    with control_plane(tmp_path / "plane") as plane:

        def apply(image: str) -> None:
            plane(
                "helm",
                "upgrade",
                "--install",
                "efface",
                ROOT / "deploy/helm",
                "-n",
                NAMESPACE,
                *values,
                f"--set=image={image}",
            )

        def reaches(job: subprocess.Popen, waiting_for: str, *wanted: str) -> None:
            assert says(job, f"Waiting until ready: {waiting_for}.")
            eventually(lambda: images(plane) == list(wanted), f"the pods run {wanted}")

        apply("old")
        eventually(lambda: all(images(plane)), "there are pods")
        for name in PODS:
            report(plane, name, True)
        with the_job(plane, tmp_path) as job:
            assert job.wait(60) == 0 and "Restarting" not in job.stdout.read()

        apply("broken")
        with the_job(plane, tmp_path) as job:
            reaches(job, PODS[0], "broken", "old", "old")
            report(plane, PODS[0], False)
        plane("helm", "rollback", "efface", "-n", NAMESPACE)
        with the_job(plane, tmp_path) as job:
            reaches(job, PODS[0], "old", "old", "old")
            report(plane, PODS[0], True)
            assert job.wait(60) == 0

        apply("new")
        with the_job(plane, tmp_path) as job:
            for done, name in enumerate(PODS, 1):
                reaches(job, name, *["new"] * done, *["old"] * (3 - done))
                report(plane, name, True)
            assert job.wait(60) == 0 and says(job, "Every pod is ready")
