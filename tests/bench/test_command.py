"""The whole command, small. Only promises are asserted; a slow machine may miss the conditions on speed."""

import asyncio
import contextlib
import json
import signal
import sys
import time

import pytest
from click.testing import CliRunner

from efface.bench.results import Fault
from efface.cli.bench import bench
from efface.server.http import server as http
from tests.bench.model import Model

SMALL = ["--chunks", 12000, "--tenants", 4, "--dim", 16, "--erasures", 24, "--rate", 100, "--write-rate", 400]
SMALL += ["--calm-s", 1, "--burst-s", 2, "--processes", 2]


async def start(*arguments, **streams):
    """A later value of one of SMALL's options replaces it."""
    words = list(map(str, arguments))
    for option in SMALL[::2]:
        if words.count(option) > 1:
            del words[words.index(option) : words.index(option) + 2]
    command = [sys.executable, "-m", "efface", "bench", *words]
    return await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE, **streams)


async def run(*arguments):
    return await report_of(await start(*arguments))


async def report_of(process):
    output, _ = await process.communicate()
    report = json.loads(output.splitlines()[-1])
    assert (process.returncode == 0) == report["valid"]
    return report


@contextlib.asynccontextmanager
async def served(model, folder):
    server = await http.serve(model, "127.0.0.1", 0, None)
    model.url = f"http://127.0.0.1:{server.port}"
    (folder / "client.toml").write_text(f'urls = ["{model.url}"]\ntoken = "secret"\n')
    (folder / "cluster.pub").write_bytes(model.issuer.public_file)
    yield [*SMALL, "--cluster", folder / "client.toml"]
    await server.drain()


async def test_a_real_cluster_keeps_every_promise():
    report = await run(*SMALL, "--shards", 2, "--workers", 1, "--set", "stores=1", "--set", "purge_interval_s=0.5")
    assert report["broken"] == []
    assert report["erasures_blocked"] == report["certificates_verified"] == 24
    assert min(report["recall_large"], report["recall_small"]) >= 0.95
    assert min(report["searches_per_cpu_s"], report["summaries_invalidated"], report["wide_person_summaries"]) > 0
    assert report["snapshot_s"] > 0 and {"serve", "store", "etcd"} <= report["burst_cpu_s_by_kind"].keys()


async def test_a_real_cluster_keeps_them_with_the_options_of_a_large_run():
    large = "--least-text", "--least-busy", "--no-snapshot", "--shard-chunks", 4000, "--nightly-above", 4000
    stages = "--stage=tenants", "--stage=load", "--stage=run"
    report = await run(*SMALL, *large, *stages, "--nodes", 1, "--shards", 2, "--set", "purge_interval_s=0.5")
    assert report["broken"] == []
    assert min(report["tenants_created_s"], report["nightly_summaries_audited"]) > 0


async def test_a_real_cluster_gives_a_help_desk_the_exact_answers():
    desk = "--profile", "helpdesk", "--chunks", 4000, "--tenants", 12, "--dim", 32, "--write-rate", 100, "--burst-s", 4
    desk += "--transport", "stream"
    report = await run(
        *SMALL, *desk, "--shards", 2, "--workers", 1, "--set", "stores=1", "--set", "purge_interval_s=0.5"
    )
    assert report["broken"] == []
    recalls = {name: value for name, value in report.items() if "recall" in name}
    assert len(recalls) == 8 and min(recalls.values()) >= 0.95, recalls
    assert report["erasures_blocked"] == report["certificates_verified"] == 24


async def test_each_flaw_of_a_server_is_named(tmp_path):
    async with served(Model("gate lags", "loses writes", "skips chunks", "forges"), tmp_path) as options:
        report = await run(*options, "--stage", "load", "--stage", "run")
    assert {line.split(" (")[0] for line in report["broken"]} == {Fault.LEAK, Fault.LOST, Fault.CERTIFICATE}
    assert {"recall_large", "recall_small"} <= {line.split()[0] for line in report["missed"]}


async def test_two_parts_merge_into_one_sound_run(tmp_path):
    async with served(Model(), tmp_path) as options:

        async def both(stage, *more):
            paths = [tmp_path / f"{stage}{part}.json" for part in (0, 1)]
            shares = [["--stage", stage, "--part", f"{part}/2", "--output", paths[part]] for part in (0, 1)]
            await asyncio.gather(*(run(*options, "--tenant-leaves", *share, *more) for share in shares))
            return paths

        began = time.time()
        loads = await both("load")
        runs = await both("run", "--start-at", 2 * time.time() - began + 2)  # Getting ready is the lesser work.
    report = await run("--merge", *loads, *runs)
    assert report["broken"] == []
    assert report["erasures_blocked"] == report["certificates_verified"] == 25
    assert report["recall_large"] == report["recall_small"] == 1
    assert "one result from each" in CliRunner().invoke(bench, ["--merge", str(runs[0])]).output


async def test_a_round_whose_options_do_not_fit_the_cluster_is_refused(tmp_path):
    async with served(model := Model(), tmp_path) as options:

        async def complaint(*more):
            process = await start(*options, "--stage", "run", *more, stderr=asyncio.subprocess.PIPE)
            _, errors = await process.communicate()
            assert process.returncode == 2
            return errors.decode()

        await run(*options, "--stage", "load")
        assert "does not hold this workload" in await complaint("--words", 8)
        await run(*options, "--stage", "run")
        assert "count --round up" in await complaint()
        assert "round 0 made 24 erasures" in await complaint("--round", 1, "--erasures", 48)
        assert len(model.erased_at) == 24
        assert (await run(*options, "--stage", "run", "--round", 1))["broken"] == []


async def test_rounds_go_on_after_one_that_was_cut_short_and_after_the_largest_tenant_has_left(tmp_path):
    async with served(model := Model(), tmp_path) as options:
        await run(*options, "--stage", "load", "--stage", "finish")
        assert len(model.erased_at) == 24
        await run(*options, "--stage", "run", "--round", 1, "--tenant-leaves")
        later = "--stage", "run", "--round", 2, "--tenant-has-left", "--ask-start"
        process = await start(*options, *later, stdin=asyncio.subprocess.PIPE)
        assert await process.stdout.readline() == b"ready\n"
        process.stdin.write(b"%f\n" % (time.time() + 3))
        report = await report_of(process)
    assert (report["broken"], report["erasures_blocked"], len(model.erased_at)) == ([], 24, 73)


async def test_a_stopped_run_gives_its_figures_and_is_not_valid(tmp_path):
    async with served(model := Model(), tmp_path) as options:
        process = await start(*options, "--burst-s", 600, "--erasures", 100)
        while not model.erased_at:
            assert process.returncode is None
            await asyncio.sleep(0.05)
        process.send_signal(signal.SIGTERM)
        report = await report_of(process)
    assert "the run was stopped before its audit" in report["missed"]
    assert report["broken"] == []
    assert 0 < report["erasures_blocked"] == len(model.erased_at) < 100
    assert report["calm_p50_ms"] > 0


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("--part 2/2", "--part is I/N"),
        ("--stage run", "need --cluster"),
        ("--chunks 1000 --tenants 1000", "too few for 1000 tenants"),
        ("--scale 0.001 --erasures 5000", "more than half"),
        ("--profile helpdesk --mode hybrid", "leave out --mode"),
        ("--profile helpdesk --summaries-per-record 2", "has no summaries"),
        ("--chunks 10000000000 --dim 4096", "set TMPDIR to a larger disk"),
        ("--merge", "go together"),
        (f"--merge {__file__}", "cannot merge"),
        (f"--cluster {__file__}", "not a client.toml"),
    ],
)
def test_a_wrong_option_is_explained(arguments, complaint):
    outcome = CliRunner().invoke(bench, arguments.split())
    assert outcome.exit_code != 0
    assert complaint in outcome.output
