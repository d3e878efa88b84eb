"""A client that is used away from where it began works, or raises before it sends anything."""

import asyncio
import multiprocessing
import pickle
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import uvloop

from efface import AsyncClient, Client
from efface.api.schemas import WriteResult
from efface.client import HasErasedSubject, Refused
from tests.fakes.proofs import proof_reply

FORK = multiprocessing.get_context("fork")


def ticket(text: str) -> list[dict]:
    return [{"id": "t", "subjects": ["p"], "chunks": [{"text": text}]}]


def test_forked_workers_get_their_own_replies(cluster):
    tenants = [f"forked-{number}" for number in range(4)]

    def look(tenant: str) -> None:
        for _ in range(100):
            assert client.get_record(tenant, "t").chunks[0].text == tenant

    with Client(cluster.client_toml, retry_s=5) as client:
        for tenant in tenants:
            client.put_records(tenant, ticket(tenant))
        workers = [FORK.Process(target=look, args=[tenant]) for tenant in tenants[1:]]
        for worker in workers:
            worker.start()
        look(tenants[0])
        for worker in workers:
            worker.join()
        assert [worker.exitcode for worker in workers] == [0, 0, 0]


def test_a_child_does_not_keep_its_parents_connection_open():
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        client = Client(urls=[f"http://127.0.0.1:{server.getsockname()[1]}"], token="token", retry_s=0)
        call = pool.submit(client.put_tenant, "acme")
        with server.accept()[0] as connection:
            connection.settimeout(20)
            connection.sendall(proof_reply(connection.recv(1 << 16)))
            connection.recv(1 << 16)
            child = FORK.Process(target=(may_end := FORK.Event()).wait)
            child.start()
            try:
                connection.sendall(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}")
                call.result()
                assert connection.recv(1) == b""
            finally:
                may_end.set()
                child.join()


@pytest.mark.parametrize("new_loop", [asyncio.SelectorEventLoop, uvloop.new_event_loop], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("scheme", ["http", "https"], ids=["in a request", "in a handshake"])
def test_a_child_does_not_keep_open_what_an_async_client_has_given_up(new_loop, scheme):
    child = FORK.Process(target=(may_end := FORK.Event()).wait)

    async def give_up(server):
        async with AsyncClient(urls=[f"{scheme}://localhost:{server.getsockname()[1]}"], token="token") as client:
            call = asyncio.create_task(client.put_tenant("acme"))
            connection, _ = await asyncio.to_thread(server.accept)
            connection.settimeout(20)
            await asyncio.to_thread(connection.recv, 1 << 16)
            child.start()
            call.cancel()
            await asyncio.wait([call])
        return connection

    try:
        with socket.create_server(("127.0.0.1", 0)) as server, asyncio.Runner(loop_factory=new_loop) as runner:
            connection = runner.run(give_up(server))
        with connection, suppress(ConnectionResetError):
            assert connection.recv(1) == b""
    finally:
        may_end.set()
        child.join()


@pytest.mark.parametrize(
    "error", [Refused(409, "code", "why"), HasErasedSubject([WriteResult("t", "has_erased_subject")])]
)
def test_a_refusal_crosses_to_another_process(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_an_async_client_moves_on_from_a_closed_loop(cluster):
    client = AsyncClient(cluster.client_toml, retry_s=1)
    asyncio.run(client.put_records("two-loops", ticket("words")))

    async def read() -> str:
        async with client:
            return (await client.get_record("two-loops", "t")).chunks[0].text

    assert asyncio.run(read()) == "words"


async def test_an_async_client_refuses_a_second_loop_and_a_fork(cluster):
    def write_elsewhere() -> None:
        with pytest.raises(RuntimeError, match="another event loop or process"):
            asyncio.run(client.put_records("one-loop", ticket("elsewhere")))

    async with AsyncClient(cluster.client_toml) as client:
        await client.put_records("one-loop", ticket("here"))
        with ThreadPoolExecutor() as pool:
            pool.submit(write_elsewhere).result()
        child = FORK.Process(target=write_elsewhere)
        child.start()
        child.join()
        assert child.exitcode == 0
        assert (await client.get_record("one-loop", "t")).chunks[0].text == "here"
