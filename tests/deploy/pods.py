"""Stands in for a kubelet: runs the API server's pods with podman, on a network that leads nowhere else."""

import base64
import itertools
import os
import secrets
import subprocess
from pathlib import Path

from tests.deploy.control_plane import NAMESPACE, ControlPlane
from tests.deploy.podman import IMAGE, Podman, run

SHARED_CLAIM = "places"
PROBE = """
import ssl, sys, urllib.request
urllib.request.urlopen(sys.argv[1], timeout=5, context=ssl._create_unverified_context())
"""


class Pods:
    def __init__(self, folder: Path, podman: Podman, plane: ControlPlane) -> None:
        self._folder, self._podman, self._plane = folder, podman, plane
        self._prefix, self._numbers, self._networks = f"efface-{secrets.token_hex(4)}", itertools.count(1), []
        self._running: dict[str, dict] = {}
        self._names: dict[str, str] = {}  # the address of each, as the cluster's DNS would give it
        self._publish()
        self._switch = self._add_network("switch")
        run("ip", "-n", self._switch, "link", "add", "switch", "up", "type", "bridge")
        self._clients = self._plug_in()[0]

    def _add_network(self, name: str) -> str:
        run("ip", "netns", "add", network := f"{self._prefix}-{name}")
        self._networks.append(network)
        run("ip", "-n", network, "link", "set", "lo", "up")
        return network

    def _plug_in(self) -> tuple[str, str]:
        number = next(self._numbers)
        network, address, port = self._add_network(str(number)), f"192.0.2.{number}", f"port{number}"
        run("ip", "-n", self._switch, "link", "add", port, "type", "veth", "peer", "eth0", "netns", network)
        run("ip", "-n", self._switch, "link", "set", port, "master", "switch", "up")
        run("ip", "-n", network, "address", "add", f"{address}/24", "dev", "eth0")
        run("ip", "-n", network, "link", "set", "eth0", "up")
        return network, address

    def _publish(self) -> None:
        lines = [f"{address} {name}\n" for name, address in {"localhost": "127.0.0.1", **self._names}.items()]
        with open(os.open(self._folder / "hosts", os.O_WRONLY | os.O_CREAT), "w") as file:  # in place, and never empty
            file.write("".join(lines).ljust(1024))
        (self._folder / "hosts").chmod(0o644)

    def _on(self, network: str) -> list[str]:
        names = ["--no-hosts", "--dns=none", f"--volume={self._folder}/hosts:/etc/hosts:ro"]
        return [f"--network=ns:/run/netns/{network}", *names, "--http-proxy=false"]

    def address(self, pod: str) -> str:
        return self._names[_name(self._running[pod])]

    def sync(self) -> None:
        """Stops the pods that are gone, brings the mounted Secrets up to date, and starts the new pods."""
        wanted, stored = self._plane.get("pods"), self._plane.get("secrets")
        for name, pod in list(self._running.items()):
            if name not in wanted or wanted[name]["metadata"]["uid"] != pod["metadata"]["uid"]:
                self.stop(name)
        for name, pod in wanted.items():
            mounts = self._mounts(pod["spec"], stored)
            if name not in self._running:
                self._start(name, pod, mounts)

    def _mounts(self, spec: dict, stored: dict[str, dict]) -> list[str]:
        (container,), group, options = spec["containers"], spec["securityContext"]["fsGroup"], []
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        for mount in container["volumeMounts"]:
            if "emptyDir" in (volume := volumes[mount["name"]]):
                options.append(f"--tmpfs={mount['mountPath']}")
                continue
            secret = volume.get("secret")
            source = self._folder / (secret["secretName"] if secret else volume["persistentVolumeClaim"]["claimName"])
            if not source.exists():
                source.mkdir()
                os.chown(source, 0, group)
                source.chmod(0o2770)
            for key, content in stored[secret["secretName"]]["data"].items() if secret else ():
                (draft := source / ".draft").write_bytes(base64.b64decode(content))
                draft.chmod(secret["defaultMode"])
                draft.replace(source / key)
            for key in set(os.listdir(source)) - stored[secret["secretName"]]["data"].keys() if secret else ():
                (source / key).unlink()
            options.append(f"--volume={source}:{mount['mountPath']}:{'ro' if secret else 'rw'}")
        return options

    def _start(self, name: str, pod: dict, mounts: list[str]) -> None:
        spec, (container,) = pod["spec"], pod["spec"]["containers"]
        user, rights = spec["securityContext"], container["securityContext"]
        network, self._names[_name(pod)] = self._plug_in()
        self._publish()
        options = [f"--name={name}", f"--hostname={spec['hostname']}", *self._on(network), *mounts]
        options += [f"--user={user['runAsUser']}:{user['runAsGroup']}"]
        options += [f"--cap-drop={capability}" for capability in rights["capabilities"]["drop"]]
        options += ["--read-only", "--read-only-tmpfs=false"] * rights["readOnlyRootFilesystem"]
        options += ["--security-opt=no-new-privileges"] * (not rights["allowPrivilegeEscalation"])
        options += [f"--env={variable['name']}={variable['value']}" for variable in container.get("env", ())]
        self._podman("run", "--detach", *options, container["image"], *container.get("args", ()))
        self._running[name] = pod

    def stop(self, name: str) -> None:
        """It must stop by itself, within its period of grace."""
        self._podman("stop", f"--time={self._running.pop(name)['spec']['terminationGracePeriodSeconds']}", name)
        assert self.exit_code(name) == 0, self._log(name)
        self._podman("rm", name)

    def exit_code(self, name: str) -> int | None:
        state, code = self._podman("inspect", "--format={{.State.Status}} {{.State.ExitCode}}", name).split()
        return None if state == "running" else int(code)

    def passes(self, name: str, probe: str) -> bool:
        (container,) = self._running[name]["spec"]["containers"]
        get = container[probe]["httpGet"]
        port = next(port["containerPort"] for port in container["ports"] if port["name"] == get["port"])
        url = f"{get['scheme']}://{self.address(name)}:{port}{get['path']}"
        command = ["ip", "netns", "exec", self._clients, "python3", "-c", PROBE, url]
        return not subprocess.run(
            command, env={"PATH": os.environ["PATH"]}, capture_output=True, check=False
        ).returncode

    def client(self, folder: Path, *command: object, beside: str = "") -> str:
        """Runs a program of the image in that folder. `beside` a pod it is as after `kubectl port-forward`: no DNS."""
        network = [f"--network=container:{beside}"] if beside else self._on(self._clients)
        if beside:
            (self._folder / "no-hosts").write_text("127.0.0.1 localhost\n")
            network += ["--no-hosts", f"--volume={self._folder}/no-hosts:/etc/hosts:ro", "--http-proxy=false"]
        place = [f"--volume={folder}:{folder}", f"--workdir={folder}", "--user=0", "--entrypoint="]
        if (shared := self._folder / SHARED_CLAIM).exists():
            place.append(f"--volume={shared}:/srv/efface")
        return self._podman("run", "--rm", *network, *place, IMAGE, *command)

    def copy(self, source: Path, target: str) -> None:
        """As `kubectl cp` does, by tar and as the pod's user."""
        name, path = target.split(":")
        archive = subprocess.run(["tar", "-cf-", "-C", source.parent, source.name], capture_output=True, check=True)
        command = [*self._podman.command, "exec", "-i", name, "tar", "-xmf-", "-C", os.path.dirname(path)]
        subprocess.run(command, input=archive.stdout, env=self._podman.environment, check=True)

    def _log(self, name: str) -> str:
        command = [*self._podman.command, "logs", "--tail=60", name]
        return subprocess.run(command, env=self._podman.environment, capture_output=True, text=True, check=False).stderr

    def close(self) -> None:
        for name in self._running:
            print(f"--- {name}\n{self._log(name)}")
        self._podman("rm", "--all", "--force", "--time=0")
        for network in self._networks:
            run("ip", "netns", "delete", network)


def _name(pod: dict) -> str:
    return f"{pod['spec']['hostname']}.{pod['spec']['subdomain']}.{NAMESPACE}.svc"
