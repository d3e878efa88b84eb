"""Real nginx and HAProxy in front of a node, with no setting but where to listen and where to send."""

import contextlib
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from efface.node import ports

_NGINX = """
daemon off; master_process off; pid {folder}/pid; error_log {folder}/errors;
events {{}}
http {{
    access_log {folder}/log;
    client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
    fastcgi_temp_path {folder}/fastcgi; uwsgi_temp_path {folder}/uwsgi; scgi_temp_path {folder}/scgi;
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {url}{slash}; {directives} }} }}
}}
"""
_HAPROXY = """
global
    log stdout format raw local0
defaults
    mode http
    log global
    option httplog
    timeout connect 5s
    timeout client 50s
    timeout server 50s
listen front
    bind 127.0.0.1:{port}
    server node {node}
"""
# With a `/` after the address, as many guides have it, nginx unescapes the path and resolves `..` in it.
KINDS = ("nginx", "nginx with a slash", "haproxy")


@dataclass
class Proxy:
    url: str
    log: Path  # a line for each request


@contextlib.contextmanager
def proxy(kind: str, node_url: str, folder: Path, directives: str = "") -> Iterator[Proxy]:
    """`directives` are for nginx's location."""
    name = kind.split()[0]
    if not (program := shutil.which(name) or shutil.which(name, path="/usr/sbin")):
        pytest.skip(f"this test needs {name}")
    port, marker = ports.reserve_block()  # which stays reserved until the test ends, or a node could take it
    config, log = folder / "config", folder / "log"
    fields = {"folder": folder, "port": port, "slash": "/" * (kind != name)}
    fields |= {"url": node_url, "node": node_url.partition("://")[2]}
    config.write_text((_NGINX if name == "nginx" else _HAPROXY).format(**fields, directives=directives))
    options = ["-e", folder / "errors", "-c", config] if name == "nginx" else ["-db", "-f", config]
    with marker, log.open("ab") as output, subprocess.Popen([program, *options], stdout=output) as process:
        try:
            while not _listens(port):
                assert process.poll() is None, f"{name} did not start"
                time.sleep(0.02)
            yield Proxy(f"http://127.0.0.1:{port}", log)
        finally:
            process.terminate()


def _listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
