"""What all machines of a run agree on: who does what, and how large the workload is."""

import secrets
import shutil
from pathlib import Path

import click
import msgspec

from efface.base.config import layout

BUCKET = "efface"
BUCKET_SET = 4  # of the bucket's machines share each object
FOLDER = "cluster"
SETTINGS = {
    "tls": True,
    "bundle_path": f"s3://{BUCKET}/bundle",
    "snapshot_dir": f"s3://{BUCKET}/snapshots",
    "snapshot_interval_s": 0,
    "nightly_at": "",
    "builtin_workers": True,
}


class RunPlan(msgspec.Struct, frozen=True):
    servers: tuple[str, ...]
    loaders: int
    buckets: tuple[str, ...]
    spares: tuple[str, ...]
    shards: int
    chunks: int
    tenants: int
    dim: int
    words: int
    summaries_per_record: int
    rate: int
    erasures: int
    write_rate: int
    calm_s: int
    burst_s: int
    processes: int
    chaos_rate: int
    snapshot: bool
    memory_gb: float | None
    bucket_secret: str = msgspec.field(default_factory=lambda: secrets.token_hex(16))

    @classmethod
    def read(cls, kit: Path) -> "RunPlan":
        if not (path := kit / FOLDER / "plan.json").exists():
            raise click.UsageError(f"{kit} has no plan; run the stage `plan` first")
        return msgspec.json.decode(path.read_bytes(), type=cls)

    def write(self, kit: Path, settings: dict[str, str]) -> None:
        if self.spares and len(self.spares) != len(self.last_zone):
            raise click.UsageError(f"give no --spare, or {len(self.last_zone)}: one for each server of the last zone")
        if len(self.buckets) > 1 and (len(self.buckets) % BUCKET_SET or not all("/" in each for each in self.buckets)):
            raise click.UsageError(f"give one --bucket, or a multiple of {BUCKET_SET} with a FOLDER each")
        shutil.rmtree(folder := kit / FOLDER, ignore_errors=True)
        # The loader spreads each tenant in advance, over as many shards as it fills.
        sizes = {"spread_at_chunks": max(8_000_000, 2 * self.shard_chunks)}
        configs = layout.init_cluster(folder, self.servers, self.shards, SETTINGS | sizes | settings)
        for spare in self.spares:
            layout.add_node(folder, f"{spare}@{configs[-1].me.zone}")
        (folder / "plan.json").write_bytes(msgspec.json.encode(self))

    @property
    def roles(self) -> list[str]:
        """Of each machine."""
        counts = {"server": len(self.servers), "loader": self.loaders, "judge": 1, "bucket": len(self.buckets)}
        return [role for role, count in (counts | {"spare": len(self.spares)}).items() for _ in range(count)]

    @property
    def last_zone(self) -> list[int]:
        """The servers that the round `zone` loses."""
        zones = [server.partition("@")[2] for server in self.servers]
        return [index for index, zone in enumerate(zones) if zone == zones[-1]]

    @property
    def shard_chunks(self) -> int:
        """A little over the mean, so that a tenant with a tenth of the data gets a tenth of the shards."""
        return round(1.001 * self.chunks / self.shards)

    @property
    def server_chunks(self) -> float:
        return self.chunks * min(3, len(self.servers)) / len(self.servers)

    def bucket_for(self, index: int) -> str:
        """The address at which that machine asks. Each of the bucket's machines serves every object."""
        return self.buckets[(index - self.roles.index("bucket")) % len(self.buckets)].partition("/")[0]

    def environment(self, index: int) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": f"http://{self.bucket_for(index)}",
            "AWS_ACCESS_KEY_ID": BUCKET,
            "AWS_SECRET_ACCESS_KEY": self.bucket_secret,
        }

    @property
    def bench_options(self) -> list[str]:
        """Those that all stages share."""
        names = (
            "chunks tenants dim words summaries_per_record erasures write_rate calm_s burst_s processes shard_chunks"
        )
        options = [f"--{name.replace('_', '-')}={getattr(self, name)}" for name in names.split()]
        options += ["--least-text"] * (self.words == 0)
        options += [f"--nightly-above={self.shard_chunks}"] * (self.summaries_per_record > 0)
        return [*options, "--least-busy", *([] if self.snapshot else ["--no-snapshot"])]
