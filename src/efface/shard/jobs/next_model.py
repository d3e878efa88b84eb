"""The `embed` jobs of tenants' next models. They have their own queue and leases, so no other job waits for one."""

from collections.abc import Mapping

from msgspec.structs import replace

from efface.base.items import EMBED, Item
from efface.cluster.control import commands as c
from efface.engine import next_vectors
from efface.engine.slice import Slice
from efface.engine.waiting import Waiting
from efface.shard.jobs.calls import Ticket
from efface.shard.jobs.lease import Lease
from efface.shard.jobs.leases import Jobs
from efface.shard.writes.updates import body_of


class NextModelJobs(Jobs):
    matches_by_text = True

    def _follow_items(self) -> None:
        self.primary.on_next_job = self._changed
        for slice_ in self.primary.replica.slices():
            slice_.on_next_job = self._changed

    def slices(self) -> list[Slice]:
        return [slice_ for slice_ in super().slices() if slice_.catalog.next_work]

    def model_of(self, tenant: bytes) -> str | None:
        return model.name if (model := self.primary.state.tenants[tenant].next_model) else None

    def dim_of(self, tenant: bytes) -> int:
        return model.dim if (model := self.primary.state.tenants[tenant].next_model) else 0

    def waiting(self, slice_: Slice) -> Waiting:
        return work.waiting if (work := slice_.catalog.next_work) else Waiting(slice_.catalog.heads)

    def set_aside(self, slice_: Slice) -> Mapping[bytes, str]:
        return work.set_aside if (work := slice_.catalog.next_work) else {}

    def places_to_embed(self, item: Item) -> list[int]:
        return next_vectors.places_to_embed(item)

    def places_aside(self, item: Item) -> tuple[int, ...]:
        return next_vectors.places_aside(item)

    def embedded(self, slice_: Slice, item: Item, vectors: Mapping[int, bytes | None]) -> Item:
        return next_vectors.with_vectors(item, self.primary.state.tenants[slice_.tenant].next_version, vectors)

    def struck_out(self, slice_: Slice, item: Item, place: int) -> Item:
        return self.embedded(slice_, item, {place: b""} if place in self.places_to_embed(item) else {})

    def taken_back(self, item: Item, place: int | None = None) -> Item:
        places = (at for at in self.places_aside(item) if place in (None, at) and body_of(item).chunks[at].next)
        return next_vectors.with_vectors(item, 0, dict.fromkeys(places))

    def ticket(self, lease: Lease, outputs: int) -> Ticket:
        version = self.primary.state.tenants[lease.job[0]].next_version
        return replace(super().ticket(lease, outputs), next_version=version)

    def on_command(self, entry: c.Entry, command: c.Command) -> None:
        state = self.primary.state
        if isinstance(command, c.Erase) and not state.tenants[command.tenant].gone:
            return  # no rebuild is held here
        if not isinstance(command, c.NextModelChange):
            super().on_command(entry, command)
        elif not (tenant := state.tenants[command.tenant]).next_model and tenant.next_model_at == state.position:
            self.start_all_over(command.tenant)
            self.queue.remove_tenant(command.tenant)

    def _changed(self, slice_: Slice, key: bytes) -> None:
        if not self.primary.current:
            return
        job, waiting, is_hidden = (slice_.tenant, key), self.waiting(slice_), key in slice_.catalog.hidden
        if lease := self.holders.get(job):
            if not lease.outcome and self.stands(slice_, lease):
                return
            lease.outcome = lease.outcome or ("erased" if is_hidden else "expired")
            del self.holders[job]
        if key not in waiting:
            self.remove(job)
        elif job in self.queue or key in waiting.by_key:
            self.queue.add(job, EMBED, hold=False)
        else:
            self.queue.add_records(slice_.tenant, slice_.catalog, slice_.catalog.heads[key].number, waiting)
