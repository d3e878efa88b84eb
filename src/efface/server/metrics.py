"""A node's metrics as Prometheus text. Each process keeps its own, and they are combined when asked for."""

from collections.abc import Iterable

from prometheus_client import Metric, generate_latest
from prometheus_client.core import HistogramMetricFamily
from prometheus_client.registry import Collector

from efface.base.environment import Environment
from efface.base.tasks import attempt_all
from efface.base.versions import release
from efface.cluster.control.calls import Stats
from efface.server.http.latencies import HISTOGRAMS, Histogram

STATS_S = 2.0

HELP = {
    "efface_build_info": "Always 1. Its label is the release that the node runs.",
    "efface_cluster_version": "The cluster's version, which rises when an upgrade is finished.",
    "efface_node_cpu_seconds_total": "CPU time of all the node's processes, etcd included.",
    "efface_process_cpu_seconds_total": "The same by kind of process. A process that has ended counts as `other`.",
    "efface_memory_bytes": "Resident memory of the node, with shared memory counted once.",
    "efface_disk_bytes": "Size of the node's data folder.",
    "efface_tls_expiry_timestamp_seconds": "When the node's TLS certificate expires. etcd needs it even with tls off.",
    "efface_processes_silent": "Processes of this node that did not report their metrics.",
    "efface_http_replies_total": "Replies, by operation and status.",
    "efface_search_duration_seconds": "From reading a search to its reply. Under load, reading waits up to 10 ms.",
    "efface_write_duration_seconds": "From reading a write of records to its acknowledgement.",
    "efface_blocked_duration_seconds": "From reading an erasure to the reply that its targets are blocked.",
    "efface_log_position": "How much of the control log the node has.",
    "efface_bundle_position": "How much of it the node knows the recovery bundle to hold.",
    "efface_bundle_writes_total": "Times that the node has replaced the recovery bundle's tail.",
    "efface_bundle_lease_seconds": "For how long the node may serve tenants if it sees no more of the bundle.",
    "efface_bundle_mirrors": "Mirrors of the recovery log that count.",
    "efface_bundle_mirror_up": "Whether a mirror counts and took its last write, on the node that looks after them.",
    "efface_recovery_log_writes_total": "Group commits to a place of the recovery log.",
    "efface_recovery_log_write_seconds_total": "The time that they took, with the reading of the gate after each.",
    "efface_recovery_log_records_total": "The records in them: a shard's entry, or a run of the control log's.",
    "efface_recovery_log_segments": "Segments that checkpoints have yet to cover, on the node that deletes them.",
    "efface_gate_lag_entries": "Entries that a round has learnt of and a store process has yet to apply.",
    "efface_gate_waits_total": "Searches that waited for a replica to apply a tombstone.",
    "efface_omitted_shards_total": "Shards whose candidates a search left out, because the gate could not decide.",
    "efface_freshness_rounds_total": "Freshness rounds.",
    "efface_freshness_failures_total": "Freshness rounds that reached no majority.",
    "efface_prepared_searches_total": "Searches that took the cheapest path: by a packed vector alone, in columns.",
    "efface_cache_hits_total": "Searches answered from the result cache.",
    "efface_records": "Living records on this node's replicas.",
    "efface_chunks": "Living chunks on this node's replicas.",
    "efface_artifacts": "Living artifacts on this node's replicas.",
    "efface_lineage_bytes": "Record numbers, subject digests, their indexes, artifacts' sources, and stand-ins.",
    "efface_primaries": "Shards that this node leads.",
    "efface_failovers_total": "Attempts to take over from a silent primary.",
    "efface_items_levelled_total": "Items sent to or dropped from other replicas to bring them level.",
    "efface_records_moved_total": "Records that the shards led by this node have handed to other shards.",
    "efface_disk_errors_total": "Failed reads, writes and syncs.",
    "efface_corruption_total": "Times that a checksum failed.",
    "efface_jobs_waiting": "Jobs of the shards that this node leads.",
    "efface_oldest_job_seconds": "How long the oldest job has waited under its present primary.",
    "efface_recipe_jobs_waiting": "Jobs of the shards that this node leads, by recipe, which is percent-encoded.",
    "efface_recipe_jobs_unserved": "Those of them that no worker has asked for in five minutes.",
    "efface_recipe_oldest_job_seconds": "How long the oldest of them has waited under its present primary.",
    "efface_jobs_set_aside": "Records and artifacts with an input that kept failing, in the shards that it leads.",
    "efface_summaries_invalidated_total": "Built artifacts with a recipe that an erasure took.",
    "efface_summaries_rebuilt_total": "Artifacts rebuilt after an erasure.",
    "efface_job_input_bytes_total": "Bytes of jobs sent to workers, the simulated ones included.",
    "efface_purge_bytes_written_total": "Bytes written by purges.",
    "efface_purge_bytes_erased_total": "Stored bytes of the items that purges removed.",
    "efface_start_items_total": "Items loaded at starts, from their index frames or from their content.",
    "efface_start_checked_bytes_total": "Bytes that starts passed over, and that have been read and checked since.",
    "efface_parcel_bytes_total": "Bytes of records that were sent to new replicas without being decoded.",
    "efface_verified_bytes_total": "Bytes read by verification and the audit.",
    "efface_leftovers_found_total": "What verification or the audit found that should not be there, by kind.",
    "efface_audited_slices_total": "Slices that the audit has reread.",
    "efface_audit_passes_total": "Audits of all of a store process's replicas.",
    "efface_probe_asks_total": "Times that the probe has asked this node for canaries.",
    "efface_probe_living_total": "Living canaries that the probe found, as it should.",
    "efface_probe_leaks_total": "Erased canaries that the probe found. Must be 0.",
    "efface_erasures_total": "Erasures in the cluster.",
    "efface_erasures_open": "Erasures in the cluster that are not complete.",
    "efface_erasures_at_risk": "Erasures that have used a quarter of their 24 hours.",
    "efface_oldest_open_erasure_seconds": "Age of the oldest erasure that is not complete.",
    "efface_snapshots_failed_total": "Snapshots that failed while this node kept the archive.",
    "efface_snapshot_age_seconds": "Age of the newest whole snapshot. With none, the cluster's; 0 if none is due.",
    "efface_snapshots_damaged": "Snapshots that are kept although some of their items cannot be read.",
    "efface_snapshot_bytes_scrubbed_total": "Bytes of snapshots that this node has read back to look for damage.",
    "efface_snapshot_errands_failed_total": "Steps that a node could not do in the snapshot stores, and this one took.",
    "efface_markers_forgotten_total": "Markers of deleted records that this node's primaries have dropped.",
    "efface_snapshot_items_saved_total": "Items that this node wrote to snapshots.",
    "efface_snapshot_items_loaded_total": "Items that this node's replicas took from a snapshot.",
    "efface_cluster_healthy": "1 if every shard answers with all its replicas in sync, and no node has a problem.",
    "efface_shards_lost": "Shards with no replica in sync that is up.",
    "efface_node_slow": "1 for each node of the cluster that is far slower than the others, with the reason.",
    "efface_disk_probe_seconds": "How long the node's disk last took to sync a page and read it back.",
    "efface_round_trip_seconds": "The last round trip from the node to each of the peers that it probes.",
    "efface_core_wait_ratio": "How long the node's processes have lately waited for a core, for each second of work.",
    "efface_slowness_tests_total": "Tests of its disk, cores or link that the node has taken, for itself or a peer.",
    "efface_problems": "This node's problems, by name. Each makes the cluster unhealthy.",
    "efface_warnings": "This node's warnings, by name.",
}
_HIGHEST = {
    "efface_tls_expiry_timestamp_seconds",
    "efface_gate_lag_entries",
    "efface_oldest_job_seconds",
    "efface_recipe_oldest_job_seconds",
}  # the rest are summed


async def collect(env: Environment) -> list[dict[str, float]]:
    reports = await attempt_all(env.net.call(process, Stats(), STATS_S) for process in env.processes)
    own = {"efface_processes_silent": reports.count(None), f'efface_build_info{{release="{release()}"}}': 1.0}
    return [*filter(None, reports), own]


def render(reports: Iterable[dict[str, float]]) -> str:
    families: dict[str, dict[str, float]] = {name: {} for name in HELP}
    for report in reports:
        for series, value in report.items():
            values = families.setdefault(name := series.partition("{")[0], {})
            values[series] = max(values.get(series, 0), value) if name in _HIGHEST else values.get(series, 0) + value
    lines, histograms = [], _Histograms({name: families.pop(name) for name in HISTOGRAMS.values()})
    for name, values in families.items():
        kind = "counter" if name.endswith("_total") else "gauge"
        lines += [f"# HELP {name} {HELP.get(name, '')}", f"# TYPE {name} {kind}"]
        lines += [f"{series} {value:.15g}" for series, value in sorted(values.items()) or [(name, 0)]]
    return "\n".join(lines) + "\n" + generate_latest(histograms).decode()


class _Histograms(Collector):
    def __init__(self, reports: dict[str, dict[str, float]]) -> None:
        self._reports = reports

    def collect(self) -> Iterable[Metric]:
        for name, report in self._reports.items():
            values = Histogram().report(name) | report
            sum_s, buckets = values.pop(name), [(series[len(name) + 1 : -1], n) for series, n in values.items()]
            yield HistogramMetricFamily(name, HELP[name], buckets, sum_s)
