"""Writes, searches and erasures that go on while a test changes the cluster, and what they must leave behind."""

import itertools
import threading
import time
from collections.abc import Callable
from typing import Self

from efface import Client
from efface.node.local import LocalCluster

PATIENCE_S = 120.0


def wait_for(holds: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"still waiting for {what}"
        time.sleep(0.1)


def record(number: int, *more_subjects: str) -> dict:
    chunk = {"text": f"word{number} group{number % 10}", "vector": [1, number % 7, number % 11, number % 13]}
    return {"id": f"r{number}", "subjects": [f"u{number}", *more_subjects], "chunks": [chunk], "suggest": ["phrase"]}


class Traffic:
    """Each search must find, once, a record that was acknowledged before it. `retry_s` is the searches' patience."""

    def __init__(self, cluster: LocalCluster, tenants: list[str], retry_s: float = 30.0) -> None:
        self._cluster, self._tenants, self._retry_s = cluster, tenants, retry_s
        self._stop = threading.Event()
        self._failures: list[BaseException] = []
        self._threads = [threading.Thread(target=self._repeat, args=[step]) for step in (self._write, self._search)]
        self.kept: list[tuple[str, int]] = []
        self.erased: list[tuple[str, int, str]] = []
        self.searches = 0

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        wait_for(lambda: self.searches or self._failures, "the first search")
        return self

    def __exit__(self, failed: object, *_: object) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()
        if not failed:
            if self._failures:
                raise self._failures[0]
            self._check()

    def _repeat(self, step: Callable[[Client, int], None]) -> None:
        """A client lives only so long, as client.toml changes."""
        numbers = itertools.count(1_000_000)
        try:
            while not self._stop.is_set():
                with Client(self._cluster.client_toml, retry_s=self._retry_s if step == self._search else 60) as client:
                    for number in itertools.islice(numbers, 20):
                        step(client, number)
                        self._stop.wait(0.03)
        except Exception as failure:
            self._failures.append(failure)

    def _write(self, client: Client, number: int) -> None:
        tenant = self._tenants[number % len(self._tenants)]
        assert [result.status for result in client.put_records(tenant, [record(number)])] == ["stored"]
        if number % 11 == 5:
            [erasure] = client.erase(tenant, f"u{number}").ids
            self.erased.append((tenant, number, erasure))
        else:
            self.kept.append((tenant, number))

    def _search(self, client: Client, turn: int) -> None:
        if self.kept:
            tenant, number = self.kept[turn % len(self.kept)]
            found = client.search(tenant, f"word{number}")
            assert ([hit.record for hit in found.hits], found.partial) == ([f"r{number}"], False), (
                found,
                self.kept[-1],
            )
            self.searches += 1

    def _check(self) -> None:
        with Client(self._cluster.client_toml) as client:
            assert [each for each in self.kept if client.get_record(each[0], f"r{each[1]}") is None] == []
            for tenant, number, erasure in self.erased:
                assert client.get_record(tenant, f"r{number}") is None
                wait_for(lambda erasure=erasure: client.erasure(erasure).state == "complete", "an erasure")
