"""The parts of benchmarks/large_run that work on files alone, and would otherwise fail only after a dear run."""

import json
import lzma
import random
import runpy
import subprocess
import sys
from pathlib import Path

KIT = Path(__file__).parents[2] / "benchmarks" / "large_run"
STATES = "user", "nice", "system", "irq", "softirq", "iowait", "idle", "steal"


def write_server(folder: Path, name: str, ends_s: int, stolen: float = 0, restarts_s: int = 1000) -> None:
    """It has four cores, of which its store uses two, and purges 100 bytes by `ends_s`."""
    lines = []
    for at in range(61):
        since = restarts_s if at >= restarts_s else 0
        cpu_s = dict.fromkeys(STATES, 0) | {"user": 2 * at, "softirq": at / 2, "idle": (1.5 - stolen) * at}
        purged = 100 * (min(at, ends_s) - since) / ends_s
        sample = {"at": at, "cpu_s": cpu_s | {"steal": stolen * at}, "node_pid": 1 + since}
        sample |= {"processes": {f"store {1 + since}": 2 * (at - since)}, "metrics": {"purged": purged}}
        sample |= dict.fromkeys((f"{n}_bytes" for n in ("sent", "read", "written", "free_memory", "free_disk")), 0)
        lines.append(json.dumps(sample) + "\n")
    (own := folder / name).mkdir()
    (own / "samples.jsonl.xz").write_bytes(lzma.compress("".join([*lines, '{"at": 6']).encode()))
    (own / "machine.facts").write_text(json.dumps({"name": name, "role": "server", "cores": 4, "squares_ms": 50}))


def test_the_table_gives_a_phases_times_and_says_why_the_last_machine_was_last(tmp_path):
    for number in range(8):
        write_server(tmp_path, f"n{number}", ends_s=10 + number)
    write_server(tmp_path, "n8", ends_s=20, restarts_s=15)
    write_server(tmp_path, "n9", ends_s=50, stolen=1)
    (tmp_path / "round-0.span").write_text(json.dumps({"stage": "round-0", "kind": "plain", "began": 0, "ended": 60}))
    table = subprocess.check_output([sys.executable, KIT, "table", tmp_path], text=True)
    assert "Not valid: it gave no verdict." in table
    assert "| purge | 10 | 14 | 20 | 48 | 24 | 2.0 | 0.5 | 0.0 | 1.4 | 0.1 | n9: stolen 1.0; store used 2.00 |" in table


def test_a_log_that_is_too_large_keeps_its_rare_lines_and_the_ends_of_its_common_ones():
    packed, draw = runpy.run_path(str(KIT / "logs.py"))["packed"], random.Random(1)
    lines = [b"shard %d is late by %d\n" % (number, draw.getrandbits(60)) for number in range(20_000)]
    lines.insert(9000, b"a process has crashed\n")
    assert lzma.decompress(packed(log := b"".join(lines), 10**6)) == log
    assert len(some := packed(log, 20_000)) <= 20_000
    assert {lines[0], lines[9000], lines[-1]} <= set(lzma.decompress(some).splitlines(keepends=True))
