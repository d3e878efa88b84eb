"""From text tickets to semantic search to a certified erasure, with a real embedding model.

    pip install ".[minilm]"
    python examples/semantic_search.py

It starts a throw-away cluster. The model (90 MB) is downloaded from the Hugging Face hub on the first run.
"""

import csv
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Padding, Tokenizer, Truncation

from efface.client import Artifact, Chunk, Client, Parent, Record
from efface.client.worker import Content, Worker
from efface.node.local import LocalCluster

# The ONNX export of sentence-transformers/all-MiniLM-L6-v2. It needs no PyTorch.
MODEL = "Xenova/all-MiniLM-L6-v2"
TENANT = "acme"


class MiniLM:
    def __init__(self) -> None:
        self._tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json")).compile()
        self._model = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))

    def __call__(self, texts: list[str]) -> np.ndarray:
        return np.concatenate([self._embed(texts[start : start + 32]) for start in range(0, len(texts), 32)])

    def _embed(self, texts: list[str]) -> np.ndarray:
        encoded = self._tokenizer.encode_batch(texts, padding=Padding(), truncation=Truncation(256))
        ids = np.array([text.ids for text in encoded])
        mask = np.array([text.attention_mask for text in encoded])
        tokens = self._model.run(None, {"input_ids": ids, "attention_mask": mask, "token_type_ids": 0 * ids})[0]
        return (tokens * mask[..., None]).sum(axis=1) / mask.sum(axis=1, keepdims=True)


def read_tickets() -> list[Record]:
    with Path(__file__).with_name("tickets.csv").open(encoding="utf-8", newline="") as file:
        return [
            Record(row["id"], [*filter(None, [row["requester"], row["cc"]])], [Chunk(f"{row['title']}. {row['body']}")])
            for row in csv.DictReader(file)
        ]


def run(client: Client, folder: Path) -> None:
    model = MiniLM()
    worker = Worker(client)
    worker.embed(model)

    @worker.recipe("headlines")
    def headlines(tickets: list[Content]) -> Content:
        text = "; ".join(ticket.text.split(".")[0] for ticket in tickets)
        return Content(text, model([text])[0])

    def work_until_summarised() -> None:
        # In production, `worker.run()` has a process of its own.
        while (summary := client.get_artifact(TENANT, "this-week")) is None:
            if worker.drain()["failed"]:
                sys.exit("a job failed")
            time.sleep(0.1)
        print(f"summary, version {summary.version}: {summary.text}")

    def ask(question: str) -> None:
        best = client.search(TENANT, vector=model([question])[0], k=1, kinds=["chunk"]).hits[0]
        print(f"{question!r} -> {best.record} ({best.score:.2f}) {best.text}")

    tickets = read_tickets()
    client.put_tenant(TENANT, dim=384)
    client.put_records(TENANT, tickets)
    parents = [Parent(record=ticket.id) for ticket in tickets]
    client.put_artifacts(TENANT, [Artifact("this-week", "summary", parents, recipe="headlines")])
    work_until_summarised()
    ask("double debit on a bank statement")
    ask("broken goods")

    erasing = client.erase(TENANT, "ada@example.com", reference="CASE-1")
    print("\nerased ada@example.com")
    ask("double debit on a bank statement")
    work_until_summarised()

    (erasure,) = erasing.wait(timeout_s=120)
    certificate = folder / "certificate.json"
    certificate.write_text(json.dumps(client.certificate(erasure.id)))
    sys.stdout.flush()
    subprocess.run([sys.executable, "-m", "efface", "verify", certificate, "--key", folder / "cluster.pub"], check=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary) / "cluster"
        # The built-in workers are off, or they would race ours for the `embed` jobs.
        cluster = LocalCluster(folder, nodes=1, builtin_workers=False, purge_interval_s=1)
        with cluster, Client(cluster.client_toml) as client:
            run(client, folder)


if __name__ == "__main__":
    main()
