"""Runs in the image: stores people, erases some while every node is searched, and checks this turn and all before."""

import json
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from efface import Client

PEOPLE, ERASED = 200, 40
CONFIG = Path("cluster/client.toml")


def ticket(turn: int, person: int) -> dict:
    word = f"t{turn}p{person}"
    return {"id": word, "subjects": [f"{word}@example.com"], "chunks": [{"text": f"a refund for {word}"}]}


def finds(node: Client, turn: int, person: int) -> bool:
    found = node.search("shop", f"t{turn}p{person}")
    assert not found.partial
    return any(hit.record == f"t{turn}p{person}" for hit in found.hits)


def check(nodes: list[Client], turns: int) -> None:
    for turn in range(turns):
        for person in range(PEOPLE):
            assert finds(nodes[person % len(nodes)], turn, person) == (person >= ERASED), (turn, person)


def main(turn: int) -> None:
    blocked, done = set[int](), threading.Event()

    def keep_searching(node: Client) -> None:
        while not done.is_set():
            for person in list(blocked):
                assert not finds(node, turn, person), "an erased person was served"
            assert finds(node, turn, PEOPLE - 1), "a bystander is gone"

    with ExitStack() as stack:
        client = stack.enter_context(Client(CONFIG))
        nodes = [stack.enter_context(Client(CONFIG, urls=[url])) for url in tomllib.loads(CONFIG.read_text())["urls"]]
        client.put_records("shop", [ticket(turn, person) for person in range(PEOPLE)])
        searching = stack.enter_context(ThreadPoolExecutor()).map(keep_searching, nodes)
        stack.callback(done.set)
        erasings = []
        for person in range(ERASED):
            erasings.append(client.erase("shop", ticket(turn, person)["subjects"][0]))
            blocked.add(person)
        for erasing in erasings:
            erasing.wait(120)
        done.set()
        list(searching)
        check(nodes, turn + 1)
        Path("certificate.json").write_text(json.dumps(client.certificate(erasings[-1].ids[0])))


if __name__ == "__main__":
    main(int(sys.argv[1]))
