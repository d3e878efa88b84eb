"""Small promises of the API and the commands."""

import os

from tests.known_bugs.live import once, own_cluster, ticket
from tests.known_bugs.marks import known_bug


@known_bug("meta_false_400", strict=False)
def test_a_meta_of_40_kb_of_decimal_numbers_is_accepted(cluster, tenant):
    body = {"records": [ticket("t1", "ada", meta={"readings": [1.5] * 8000})]}
    status, reply = once(cluster, "POST", f"/v1/tenants/{tenant}/records", body)
    assert status == 200, reply


@known_bug("up_logs_world_readable", strict=False)
def test_only_its_own_user_can_read_a_local_nodes_log(tmp_path):
    umask = os.umask(0o022)
    try:
        with own_cluster(tmp_path) as (nodes, _):
            assert not (nodes.log_path(0).stat().st_mode & 0o044 and nodes.log_path(0).parent.stat().st_mode & 0o011)
    finally:
        os.umask(umask)
