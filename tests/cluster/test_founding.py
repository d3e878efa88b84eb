"""A lone node founds a cluster only on the word of `efface init` or `efface found`."""

import shutil
import signal

from efface import Client
from efface.base.config.settings import NODE_FILE
from efface.node.local import LocalCluster
from tests.cluster.live import QUIET, once, own_cluster, ticket, within
from tests.cluster.test_grown_founder import forget_own_notes, has_logged, lose_machine
from tests.cluster.test_membership import admit, settled
from tests.snapshots.test_restore import efface

WAITS = "efface found"


def test_a_founders_folder_from_before_the_growth_founds_no_second_cluster(tmp_path):
    with own_cluster(tmp_path, 1, shards=1) as (nodes, _):
        for _ in range(2):
            admit(nodes, "add")
        settled(nodes, "n1", "n2", "n3")
        for node in 1, 2:
            nodes.signal(node, signal.SIGSTOP)
        lose_machine(nodes)
        forget_own_notes(nodes)
        shutil.rmtree(nodes.folder / "recovery")
        since = len(nodes.log_path(0).read_text())
        nodes.start(0)
        assert within(60, lambda: has_logged(nodes, since, WAITS))
        assert once(nodes, "POST", "/v1/tenants/acme/records", {"records": [ticket("r1", "ada")]})[0] != 200
        assert not (nodes.folder / "recovery").exists()


def test_a_node_whose_place_is_made_later_starts_on_the_operators_word(tmp_path):
    nodes = LocalCluster(tmp_path, 1, shards=1, **QUIET)
    folder = nodes.configs[0].folder
    # As an earlier release wrote it, whose `init` left no token.
    text = (folder / NODE_FILE).read_text().replace("[settings]\n", "[settings]\nrequire_bundle = false\n")
    (folder / NODE_FILE).write_text(text)
    shutil.rmtree(tmp_path / "recovery")
    try:
        nodes.start(0)
        assert within(60, lambda: has_logged(nodes, 0, WAITS))
        assert "may now found" in efface("found", folder).output
        nodes.wait_ready()
        with Client(nodes.client_toml) as client:
            client.put_tenant("acme")  # whose reply waits for the bundle, as that of a write need not
            client.put_records("acme", [ticket("r1", "ada")])
            assert "require_bundle" not in client.settings()
        assert "has run before" in efface("found", folder).output
        forget_own_notes(nodes)
        assert "founded already" in efface("found", tmp_path).output
        assert not list(tmp_path.glob("recovery/bundle/founding-*"))
    finally:
        nodes.close()


def test_init_leaves_a_token_only_for_a_lone_node_and_says_if_it_cannot(tmp_path):
    one, *others = (f"--node=127.0.0.1:{port}" for port in (7700, 7750, 7800))
    assert WAITS not in efface("init", tmp_path / "one", one).output
    assert len(list(tmp_path.glob("one/recovery/bundle/founding-*"))) == 1
    efface("init", tmp_path / "three", one, *others)
    assert "needs no word" in efface("found", tmp_path / "three").output and not (tmp_path / "three/recovery").exists()
    (tmp_path / "file").touch()
    done = efface("init", tmp_path / "later", one, f"--set=bundle_path={tmp_path}/file/bundle")
    assert done.exit_code == 0 and f"{WAITS} {tmp_path}/later/n1" in done.output
