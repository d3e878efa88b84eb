"""The options for a trickle of erasures and a backlog of embeddings."""

from collections import Counter

import pytest
from click.testing import CliRunner

from efface.bench import backlog
from efface.cli.bench import bench
from efface.shard.jobs.recipes import embed
from tests.bench.test_command import run


async def test_a_trickle_and_a_backlog_are_measured_and_checked():
    options = "--chunks 4000 --tenants 2 --dim 64 --rate 50 --write-rate 100 --calm-s 1 --burst-s 3 --processes 2"
    options += " --trickle 0.5 --backlog 3000 --shards 1 --workers 1 --set stores=1 --stage load --stage run"
    report = await run(*options.split())
    assert report["broken"] == []
    assert report["erasures_blocked"] == 6
    assert min(report["behind_backlog_max_s"], report["backlog_drained_s"]) > 0
    assert 0 <= report["summaries_away_share"] < 1
    assert report["recall_backlog"] >= 0.95


@pytest.mark.parametrize("dim", [8, 16, 64])
def test_fewer_records_of_a_backlog_share_a_vector_than_a_page_has_hits(dim):
    vectors = Counter(embed(backlog._record(f"old{number}").chunks[0].text, dim) for number in range(3000))
    assert max(vectors.values()) < 10


@pytest.mark.parametrize("options", ["--trickle 1 --erasures 5", "--backlog 10 --part 0/2"])
def test_options_that_do_not_go_together_are_refused(options):
    result = CliRunner().invoke(bench, options.split())
    assert result.exit_code == 2 and options.split()[0] in result.output
