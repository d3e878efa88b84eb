"""Changes of a tenant's embedding model, and which of its shards may still lack the new vectors."""

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.fields import StateFields
from efface.cluster.control.model import NextModel, Reembedding, Tenant


def apply(state: StateFields, command: c.ChangeModel | c.NextModelChange) -> None:
    tenant = state.tenants.get(key := command.tenant)
    if not tenant or not tenant.shards or tenant.gone:
        return
    if isinstance(command, c.ChangeModel | c.BeginNextModel):
        if tenant.next_model or tenant.model_at != command.follows:
            return
        if isinstance(command, c.BeginNextModel):
            _set_next(state, key, NextModel(command.model, command.dim, state.position))
        else:
            _set_model(tenant, command.model, command.dim or tenant.dim, state.position)
            tenant.rebuilt_at = state.position if command.rebuild else tenant.rebuilt_at
            await_vectors(state, key)
    elif (ended := tenant.next_model) and ended.version == command.version:
        _set_next(state, key, None)
        if isinstance(command, c.FinishNextModel):
            _set_model(tenant, ended.name, ended.dim, state.position)
            tenant.promoted, tenant.language_at = ended.version, state.position
            state.reembedding.pop(key, None)
            if command.embedded_at < max(ended.version, tenant.flipped_at, state.losses.latest_at):
                await_vectors(state, key)
        elif state.version >= 8:  # some items may have had only the cancelled model's vectors
            state.reembedding[key] = Reembedding(tenant.shards, state.position)


def _set_model(tenant: Tenant, name: str, dim: int, position: int) -> None:
    tenant.model, tenant.model_at, tenant.dim, tenant.has_embedder, tenant.promoted = name, position, dim, False, 0


def _set_next(state: StateFields, key: bytes, model: NextModel | None) -> None:
    tenant = state.tenants[key]
    tenant.next_model, tenant.next_model_at = model, state.position
    state.next_embedding.pop(key, None)
    await_next_vectors(state, key)


def await_vectors(state: StateFields, key: bytes) -> None:
    if ((tenant := state.tenants[key]).model_at or key in state.reembedding) and not tenant.gone:
        state.reembedding[key] = Reembedding(tenant.shards, state.position)


def await_next_vectors(state: StateFields, key: bytes) -> None:
    if (tenant := state.tenants[key]).next_model and not tenant.gone:
        state.next_embedding[key] = Reembedding(tenant.shards, state.position)


def note_embedded(state: StateFields, command: c.Reembedded | c.NextModelEmbedded) -> None:
    awaited = state.reembedding if isinstance(command, c.Reembedded) else state.next_embedding
    left, tenant = awaited.get(command.tenant), state.tenants.get(command.tenant)
    if command.is_behind:
        is_open_to_it = tenant and not tenant.gone and (tenant.next_model or awaited is state.reembedding)
        if tenant and is_open_to_it and command.shard in tenant.shards and not (left and command.shard in left.shards):
            awaited[command.tenant] = Reembedding((*(left.shards if left else ()), command.shard), state.position)
    elif left and left.since == command.opened_at:
        awaited[command.tenant] = replace(left, shards=tuple(n for n in left.shards if n != command.shard))
        if not awaited[command.tenant].shards:
            del awaited[command.tenant]
