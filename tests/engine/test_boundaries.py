"""Who may make a receipt, a read index or a view, and who may write to a slice. Python's types cannot say that."""

import ast
from functools import cache
from pathlib import Path

import pytest

import efface

ROOT = Path(efface.__file__).parent


@cache
def uses() -> list[tuple[str, str, str]]:
    """The module, the function and the text of everything that the product calls."""
    return [
        (str(path.relative_to(ROOT).with_suffix("")), function.name, ast.unparse(call.func))
        for path in ROOT.rglob("*.py")
        for function in ast.walk(ast.parse(path.read_text()))
        if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef)
        for call in ast.walk(function)
        if isinstance(call, ast.Call)
    ]


def callers_of(name: str) -> set[str]:
    return {f"{module}:{function}" for module, function, called in uses() if f".{called}".endswith(f".{name}")}


ONLY = {
    "Clean": {"proof/custody:verdict"},
    "Receipt": {"proof/receipt:receipt"},
    "receipt": {"erasure/driver:sign"},
    "ReadIndex": {"gate/rounds:_end", "gate/gate:carried"},
    "PeerView": {"shard/replica:peer_view"},
    "SearchView": {"engine/search:view"},
    "slice_.admit": {
        "shard/replica:apply",
        "shard/replica:replicate",
        "engine/loading:_drop_old_meta",
        "engine/stubs:_stub_in_slots",
        "engine/stubs:_append_stubs",
        "engine/stubs:forget",
        "engine/purge:_empty_sparse_files",
        "engine/rollback:roll_back",
    },
    "segment_store.put": {"engine/slice:admit"},
    "segment_store.put_new": {"engine/slice:admit"},
    "Contents": {"engine/slice:__init__"},
    "segment_store.put_raw_batch": {"engine/slice:_admit_raw_batch"},
    "enter_framed": {"engine/slice:_admit_raw_batch", "engine/loading:_enter_framed"},
    "enter_loaded": {"engine/loading:_enter_read", "engine/loading:_withhold_orphans"},
    "enter_renewed": {"engine/renewing:renew_some"},
    "slice_.show": {"engine/confirming:confirm", "engine/confirming:confirm_at_once"},
    "segment_store.put_stubs": {"engine/slice:_admit_stubs"},
}


@pytest.mark.parametrize("name", ONLY)
def test_it_is_called_only_from(name):
    assert callers_of(name) == ONLY[name]


def test_only_a_replica_makes_a_view():
    """Other packages have classes of that name."""
    callers = {
        caller
        for caller in callers_of("View")
        if "engine.view" in (ROOT / f"{caller.partition(':')[0]}.py").read_text()
    }
    assert callers == {"shard/replica:view"}


def test_only_a_verifier_gives_a_verdict():
    assert {caller.partition(":")[2] for caller in callers_of("verdict")} == {"verify"}


def test_only_writers_read_a_slice_without_a_view():
    modules = {caller.partition(":")[0] for name in ("stored", "copies") for caller in callers_of(f"slice_.{name}")}
    writers = "engine/", "shard/writes/", "shard/jobs/", "shard/spread/", "shard/recovery/", "shard/retention/expiring"
    assert all(module.startswith((*writers, "shard/replication/late_merge")) for module in modules)


def test_nothing_outside_the_engine_reaches_into_a_slice():
    inside = ("segment_store.", "._slice.", "slice_.index.", "slice_.read(", "replica._slices")
    outside = (path for path in ROOT.rglob("*.py") if path.relative_to(ROOT).parts[0] != "engine")
    assert [path.name for path in outside if any(map(path.read_text().__contains__, inside))] == []
