"""A private podman, with its own images and containers, and the image of deploy/Containerfile built in it."""

import os
import shutil
import ssl
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
IMAGE = "localhost/efface:test"
BASE = "localhost/debian:bootstrapped"
CONFIGURATION = """
[containers]
default_ulimits = ["nofile=8192:8192", "nproc=8192:8192"]  # podman's own may be above what the machine allows
log_driver = "k8s-file"
[engine]
runtime = "runc"  # crun refuses hybrid cgroups
cgroup_manager = "cgroupfs"
events_logger = "none"
tmp_dir = "{folder}/tmp"
"""


def run(*command: object, **options) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, f"{command}\n{done.stdout[-3000:]}\n{done.stderr[-3000:]}"
    return done.stdout


class Podman:
    def __init__(self, folder: Path) -> None:
        """The folder's path must be short, since sockets lie in it."""
        self._folder = folder
        (folder / "containers.conf").write_text(CONFIGURATION.format(folder=folder))
        self.environment = os.environ | {"CONTAINERS_CONF": str(folder / "containers.conf")}
        self.command = ["podman", "--root", str(folder / "root"), "--runroot", str(folder / "run")]
        # Otherwise each container's end syncs the whole disk, which takes minutes beside other tests.
        self.command += ["--storage-driver=overlay", "--storage-opt=overlay.mountopt=volatile"]

    def __call__(self, *arguments: object) -> str:
        return run(*self.command, *arguments, env=self.environment)

    def build(self) -> None:
        """The base comes from Debian's packages, so no image registry is needed."""
        system = self._folder / "system"
        run("debootstrap", "--variant=minbase", "trixie", system)
        # pip trusts what this machine trusts, as it must behind a mirror.
        trusted = ssl.get_default_verify_paths().cafile or "/etc/ssl/certs/ca-certificates.crt"
        shutil.copy(trusted, system / "etc/ca.pem")
        (system / "etc/pip.conf").write_text("[global]\ncert = /etc/ca.pem\n")
        (system / "etc/dpkg/dpkg.cfg.d/no-syncs").write_text("force-unsafe-io\n")
        run("tar", "-C", system, "--exclude=*.deb", "-cf", self._folder / "system.tar", ".")
        self("import", self._folder / "system.tar", BASE)
        shutil.rmtree(system)
        options = ["--network=host", "--pull-never", f"--build-arg=BASE={BASE}", f"--tag={IMAGE}"]
        self("build", *options, "--file", ROOT / "deploy/Containerfile", ROOT)

    def close(self) -> None:
        self("rm", "--all", "--force", "--time=0")
        self("rmi", "--all", "--force")
        subprocess.run(["umount", self._folder / "root/overlay"], capture_output=True, check=False)
