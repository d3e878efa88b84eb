"""The client without asyncio: AsyncClient's own coroutines, run over a transport that blocks and never suspends."""

import functools
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from efface.api.schemas import Erasure, Target
from efface.client.access import StrPath
from efface.client.calls import RETRY_S, AsyncClient
from efface.client.erasing import AsyncErasing, Near, Progress
from efface.client.transport import BlockingTransport

P = ParamSpec("P")
T = TypeVar("T")


def finish(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as finished:
        result: T = finished.value
        return result
    raise RuntimeError("a call waited for an event loop, which the blocking client does not have")


def _call(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return finish(method(self.calls, *args, **kwargs))

    functools.update_wrapper(call, method)
    return call


def _iterate(
    method: Callable[Concatenate[AsyncClient, P], AsyncGenerator[T, None]],
) -> Callable[Concatenate["Client", P], Iterator[T]]:
    def iterate(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        items = method(self.calls, *args, **kwargs)
        try:
            while True:
                yield finish(anext(items))
        except StopAsyncIteration:
            return
        finally:
            finish(items.aclose())

    functools.update_wrapper(iterate, method)
    return iterate


class Erasing:
    """Erasures that are blocked already. `ids` and `accepted` have an entry for each target, in order."""

    def __init__(self, erasing: AsyncErasing) -> None:
        self.ids, self.accepted, self.included = erasing.ids, erasing.accepted, erasing.included
        self._erasing = erasing

    def wait(self, timeout_s: float | None = None, progress: Progress | None = None) -> list[Erasure]:
        """Returns the erasures once all are complete, or raises TimeoutError. See `AsyncErasing.wait`."""
        return finish(self._erasing.wait(timeout_s, progress))


class Client:
    """A cluster. Give the path of a client.toml (or of its folder), or `urls`, `token` and `ca`.

    A call raises Refused if it is wrong, and Unavailable if no node could answer it for `retry_s` seconds.
    Threads and forked processes may share a client.
    """

    def __init__(
        self,
        config: StrPath | None = None,
        *,
        urls: Sequence[str] | None = None,
        token: str | None = None,
        ca: StrPath | None = None,
        retry_s: float = RETRY_S,
    ) -> None:
        self.calls = AsyncClient(config, urls=urls, token=token, ca=ca, retry_s=retry_s, transport=BlockingTransport())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def erase(
        self,
        tenant: str,
        *targets: str | Target,
        reference: str | None = None,
        allow_unknown_tenant: bool = False,
        near: Near = "raise",
    ) -> Erasing:
        """Erases for ever. A string is a subject's id. On return, no search finds the targets; `wait` for the purge.

        If stored ids are spelled almost like a target, HasNearIds is raised afterwards. See `AsyncClient.erase`.
        """
        erasing = self.calls.erase(
            tenant, *targets, reference=reference, allow_unknown_tenant=allow_unknown_tenant, near=near
        )
        return Erasing(finish(erasing))

    def allowed(
        self,
        tenant: str,
        fetch: Callable[[int], Iterable[T]],
        *,
        keys: Callable[[T], Sequence[str] | None],
        subjects: Callable[[T], Iterable[object] | None] | None = None,
        k: int = 10,
    ) -> list[T]:
        """The first `k` rows of an outside store that the gate allows. See `AsyncClient.allowed`."""
        return finish(self.calls.allowed(tenant, fetch, keys=keys, subjects=subjects, k=k))

    close = _call(AsyncClient.close)
    put_tenant = _call(AsyncClient.put_tenant)
    get_tenant = _call(AsyncClient.get_tenant)
    put_records = _call(AsyncClient.put_records)
    get_record = _call(AsyncClient.get_record)
    scan = _iterate(AsyncClient.scan)
    scan_page = _call(AsyncClient.scan_page)
    expire = _call(AsyncClient.expire)
    put_retention = _call(AsyncClient.put_retention)
    get_retention = _call(AsyncClient.get_retention)
    preview_retention = _call(AsyncClient.preview_retention)
    run_retention = _call(AsyncClient.run_retention)
    tenants = _iterate(AsyncClient.tenants)
    put_artifacts = _call(AsyncClient.put_artifacts)
    get_artifact = _call(AsyncClient.get_artifact)
    condense = _call(AsyncClient.condense)
    search = _call(AsyncClient.search)
    suggest = _call(AsyncClient.suggest)
    lineage = _call(AsyncClient.lineage)
    preview = _call(AsyncClient.preview)
    near = _call(AsyncClient.near)
    survey = _call(AsyncClient.survey)
    put_aliases = _call(AsyncClient.put_aliases)
    create_request = _call(AsyncClient.create_request)
    match_request = _call(AsyncClient.match_request)
    get_request = _call(AsyncClient.get_request)
    wait_for_request = _call(AsyncClient.wait_for_request)
    request_data_page = _call(AsyncClient.request_data_page)
    request_data = _iterate(AsyncClient.request_data)
    put_hold = _call(AsyncClient.put_hold)
    holds = _iterate(AsyncClient.holds)
    release_hold = _call(AsyncClient.release_hold)
    erasure = _call(AsyncClient.erasure)
    find_erasures = _call(AsyncClient.find_erasures)
    erasures = _iterate(AsyncClient.erasures)
    count_erasures = _call(AsyncClient.count_erasures)
    certificate = _call(AsyncClient.certificate)
    certificates = _call(AsyncClient.certificates)
    remains = _call(AsyncClient.remains)
    events = _iterate(AsyncClient.events)
    audit = _iterate(AsyncClient.audit)
    lease_jobs = _call(AsyncClient.lease_jobs)
    complete_jobs = _call(AsyncClient.complete_jobs)
    extend_leases = _call(AsyncClient.extend_leases)
    fail_jobs = _call(AsyncClient.fail_jobs)
    backlogs = _call(AsyncClient.backlogs)
    jobs = _call(AsyncClient.jobs)
    retry_jobs = _call(AsyncClient.retry_jobs)
    reembed = _call(AsyncClient.reembed)
    finish_reembed = _call(AsyncClient.finish_reembed)
    cancel_reembed = _call(AsyncClient.cancel_reembed)
    cluster = _call(AsyncClient.cluster)
    settings = _call(AsyncClient.settings)
    put_settings = _call(AsyncClient.put_settings)
    add_node = _call(AsyncClient.add_node)
    keys = _call(AsyncClient.keys)
    rotate_keys = _call(AsyncClient.rotate_keys)
    heads = _iterate(AsyncClient.heads)
    give_up_shard = _call(AsyncClient.give_up_shard)
    remove_node = _call(AsyncClient.remove_node)
    rotate_data_key = _call(AsyncClient.rotate_data_key)
    finish_upgrade = _call(AsyncClient.finish_upgrade)
    recover = _call(AsyncClient.recover)
    create_snapshot = _call(AsyncClient.create_snapshot)
    snapshots = _call(AsyncClient.snapshots)
    delete_snapshot = _call(AsyncClient.delete_snapshot)
    rebuild = _call(AsyncClient.rebuild)
    unlock_snapshots = _call(AsyncClient.unlock_snapshots)
    move_snapshots = _call(AsyncClient.move_snapshots)
    operation = _call(AsyncClient.operation)
    cancel_rebuild = _call(AsyncClient.cancel_rebuild)
    create_token = _call(AsyncClient.create_token)
    recover_token = _call(AsyncClient.recover_token)
    tokens = _call(AsyncClient.tokens)
    revoke_token = _call(AsyncClient.revoke_token)
    whoami = _call(AsyncClient.whoami)
    publish = _call(AsyncClient.publish)
    register = _call(AsyncClient.register)
    gate = _call(AsyncClient.gate)
    put_custodian = _call(AsyncClient.put_custodian)
    retire_custodian = _call(AsyncClient.retire_custodian)
    custodian = _call(AsyncClient.custodian)
    custodians = _call(AsyncClient.custodians)
    custodian_work = _call(AsyncClient.custodian_work)
    custodian_receipts = _call(AsyncClient.custodian_receipts)
