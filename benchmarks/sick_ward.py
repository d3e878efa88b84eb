"""Makes one node of a local cluster sick in each way in turn, under the load of sick_node.py. It needs root.

    python benchmarks/sick_ward.py --nodes 3 --sickness late_link --sickness few_iops -- --rate 1000
    python benchmarks/sick_ward.py --balancer haproxy --sickness late_link
    python benchmarks/sick_ward.py --zones-ms 30 --sickness none
    python benchmarks/sick_ward.py --sickness import --sickness giant_erasure --sickness leaving

The last three are no sickness, but another tenant's heavy work (neighbour.py).
What follows `--` goes to sick_node.py's run. The client is in the first node's zone.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import neighbour

from efface.chaos import sandbox
from efface.chaos.shaper import Shape
from efface.chaos.sicknesses import SICKNESSES
from efface.chaos.ward import ZONES, Ward, open_ward

LOAD = Path(__file__).with_name("sick_node.py")
CALM_S, LEAD_S, BALANCER_PORT = 5, 3, 8080
HAPROXY = """
defaults
    mode http
    timeout connect 1s
    timeout client 30s
    timeout server 30s
listen efface
    bind 127.0.0.1:{port}
    balance leastconn
    option httpchk GET /readyz
    default-server check inter 500ms fall 2 rise 4 ssl ca-file {ca}
{servers}
"""
# Without the paid version, nginx asks for no /readyz, and knows only which node has the most calls open.
NGINX = """
daemon off; master_process off; pid {folder}/pid; error_log /dev/null;
events {{ worker_connections 4096; }}
http {{
    access_log off; client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy; client_max_body_size 64m;
    upstream efface {{ least_conn; keepalive 256; keepalive_requests 1000000;
{servers}
    }}
    server {{ listen 127.0.0.1:{port};
        location / {{ proxy_pass https://efface; proxy_http_version 1.1; proxy_set_header Connection ""; }}
    }}
}}
"""


@contextlib.contextmanager
def balanced(ward: Ward, kind: str) -> Iterator[Path]:
    """The client.toml of a client that knows only the balancer."""
    line = "    server {0} {0}" if kind == "haproxy" else "        server {0};"
    servers = "\n".join(line.format(url.removeprefix("https://")) for url in ward.urls)
    config, toml = ward.folder / kind, ward.folder / "balanced.toml"
    fields = {"folder": ward.folder, "port": BALANCER_PORT, "ca": ward.configs[0].folder / "ca.pem"}
    config.write_text((HAPROXY if kind == "haproxy" else NGINX).format(**fields, servers=servers))
    toml.write_text(f'urls = ["http://127.0.0.1:{BALANCER_PORT}"]\ntoken = "{ward.token}"\n')
    command = ["haproxy", "-db", "-f"] if kind == "haproxy" else ["nginx", "-e", "/dev/null", "-c"]
    with subprocess.Popen([*command, config]) as balancer:
        try:
            yield toml
        finally:
            balancer.terminate()


@contextlib.contextmanager
def zones_apart(ward: Ward, round_trip_s: float) -> Iterator[None]:
    one_way, nodes = Shape(delay_s=round_trip_s / 2), range(len(ward.configs))
    with contextlib.ExitStack() as shapers:
        for node in nodes:
            far = [sandbox.host(other) for other in nodes if (other - node) % ZONES]
            shapers.enter_context(ward.sandbox.shaped_from(node, one_way, far + [sandbox.ROUTER] * bool(node % ZONES)))
        shapers.enter_context(ward.sandbox.shaped_to([n for n in nodes if n % ZONES], one_way, only_clients=True))
        yield


def trouble(ward: Ward, node: int, name: str, seconds: int) -> contextlib.AbstractContextManager[object]:
    if name in neighbour.DEEDS:
        return subprocess.Popen([sys.executable, neighbour.__file__, name, ward.client_toml, str(seconds)])
    return contextlib.nullcontext() if name == "none" else ward.sick(node, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--node", type=int, default=1, help="the one that falls sick, counted from 1")
    parser.add_argument(
        "--sickness", action="append", choices=[*SICKNESSES, *neighbour.DEEDS, "none"], help="otherwise all"
    )
    parser.add_argument("--sick-s", type=int, default=20)
    parser.add_argument("--chunks", type=int, default=40_000)
    parser.add_argument("--tenants", type=int, default=30)
    parser.add_argument("--zones-ms", type=float, default=0, help="the round trip between zones")
    parser.add_argument("--balancer", choices=("haproxy", "nginx"))
    parser.add_argument("--python", default=sys.executable, help="runs the load; give another release's for its client")
    parser.add_argument("load_options", nargs="*")
    options = parser.parse_args()
    data = [f"--chunks={options.chunks}", f"--tenants={options.tenants}", "--processes=1"]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings = {"tls": True, "workers": 1, "stores": 1, "purge_interval_s": 10}
        ward = stack.enter_context(open_ward(folder, options.nodes, 4, settings))
        subprocess.run([options.python, LOAD, "load", ward.client_toml, *data], check=True)
        toml = stack.enter_context(balanced(ward, options.balancer)) if options.balancer else ward.client_toml
        if options.zones_ms:
            stack.enter_context(zones_apart(ward, options.zones_ms / 1000))
        for name in options.sickness or SICKNESSES:
            ward.wait_healthy()
            print(f"\n{name}", flush=True)
            end_s, start_at = CALM_S + options.sick_s, time.time() + LEAD_S
            times = [f"--start-at={start_at}", f"--seconds={end_s}", f"--fault={CALM_S}:{end_s}"]
            with subprocess.Popen([options.python, LOAD, "run", toml, *data, *times, *options.load_options]):
                time.sleep(start_at + CALM_S - time.time())
                with trouble(ward, options.node - 1, name, options.sick_s):
                    time.sleep(options.sick_s + 1)


if __name__ == "__main__":
    main()
