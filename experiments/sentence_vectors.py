"""Embeds real text and short real queries, as data for `experiments/benchmarks/index_recall.py`.

    python experiments/sentence_vectors.py OUT.npz docstrings|manuals minilm|e5 [CHUNKS]

It needs huggingface-hub, safetensors and tokenizers. The chunks are this Python's docstrings, or paragraphs of this
machine's manual pages. A query is the name or the first words of another docstring, or the title line of a page.
"""

import ast
import gzip
import json
import re
import sys
import sysconfig
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file
from tokenizers import Tokenizer

MODELS = {  # with what goes before a chunk, and before a query
    "minilm": ("sentence-transformers/all-MiniLM-L6-v2", "", ""),
    "e5": ("intfloat/e5-small-v2", "passage: ", "query: "),
}
QUERIES, MOST_WORDS, BATCH = 1000, 30, 12
rng = np.random.default_rng(1)


def docstrings() -> tuple[list[str], list[str]]:
    names = {}
    for folder in {sysconfig.get_path("stdlib"), sysconfig.get_path("purelib")}:
        for path in sorted(Path(folder).rglob("*.py")):
            try:
                tree = ast.parse(path.read_bytes())
            except (SyntaxError, ValueError):
                continue
            for node in ast.walk(tree):
                if isinstance(node, ast.ClassDef | ast.FunctionDef):
                    for paragraph in (ast.get_docstring(node) or "").split("\n\n"):
                        if len(words := paragraph.split()) >= 6:
                            names[" ".join(words[:MOST_WORDS])] = node.name.replace("_", " ").strip()
    texts = rng.permutation(sorted(names)).tolist()
    queries = [names[text] if n % 2 else " ".join(text.split()[:5]) for n, text in enumerate(texts[:QUERIES])]
    return texts[QUERIES:], queries


def manuals() -> tuple[list[str], list[str]]:
    texts, titles = set(), set()
    for path in sorted(Path("/usr/share/man").glob("man?/*.gz")):
        if path.is_symlink():
            continue
        page = gzip.decompress(path.read_bytes()).decode(errors="ignore")
        page = re.sub(r"\\f.|\\\*?\(..|\\[&%|^e]|\\", "", page)
        if title := re.search(r'\.SH "?NAME"?\s[^\n]*? - ([^\n]+)', page):
            titles.add(title[1].strip())
        for paragraph in re.split(r"\n\.(?:PP|P|LP|SH|SS|TP|IP|sp)\b[^\n]*", page):
            words = re.sub(r"\n\.\w*", " ", paragraph).split()[:MOST_WORDS]
            if len(words) >= 12 and sum(map(str.isalpha, words)) > 0.7 * len(words):
                texts.add(" ".join(words))
    return rng.permutation(sorted(texts)).tolist(), rng.permutation(sorted(titles))[:QUERIES].tolist()


class Bert:
    def __init__(self, model: str) -> None:
        self._weights = load_file(hf_hub_download(model, "model.safetensors"))
        self._config = json.loads(Path(hf_hub_download(model, "config.json")).read_text())
        self._tokenizer = Tokenizer.from_file(hf_hub_download(model, "tokenizer.json"))
        self._tokenizer.no_padding()
        self._tokenizer.enable_truncation(48)

    def _dense(self, name: str, states: np.ndarray) -> np.ndarray:
        return states @ self._weights[f"{name}.weight"].T + self._weights[f"{name}.bias"]

    def _norm(self, name: str, states: np.ndarray) -> np.ndarray:
        states = states - states.mean(axis=1, keepdims=True)
        states /= np.sqrt((states * states).mean(axis=1, keepdims=True) + 1e-12)
        return states * self._weights[f"{name}.LayerNorm.weight"] + self._weights[f"{name}.LayerNorm.bias"]

    def _mean_state(self, ids: np.ndarray) -> np.ndarray:
        (count, length), heads = ids.shape, self._config["num_attention_heads"]
        word, place, kind = (
            self._weights[f"embeddings.{n}_embeddings.weight"] for n in ("word", "position", "token_type")
        )
        states = self._norm("embeddings", (word[ids] + place[:length] + kind[0]).reshape(count * length, -1))
        for number in range(self._config["num_hidden_layers"]):
            layer = f"encoder.layer.{number}"
            query, key, value = (
                self._dense(f"{layer}.attention.self.{name}", states).reshape(count, length, heads, -1).swapaxes(1, 2)
                for name in ("query", "key", "value")
            )
            attention = query @ key.swapaxes(2, 3) / query.shape[3] ** 0.5
            attention = np.exp(attention - attention.max(axis=3, keepdims=True))
            mixed = (attention / attention.sum(axis=3, keepdims=True) @ value).swapaxes(1, 2).reshape(states.shape)
            states = self._norm(
                f"{layer}.attention.output", states + self._dense(f"{layer}.attention.output.dense", mixed)
            )
            wide = self._dense(f"{layer}.intermediate.dense", states)
            wide *= 0.5 + 0.5 * np.tanh(wide * (0.7978846 + 0.0356774 * wide * wide))
            states = self._norm(f"{layer}.output", states + self._dense(f"{layer}.output.dense", wide))
        return states.reshape(count, length, -1).mean(axis=1)

    def embed(self, texts: list[str]) -> np.ndarray:
        ids = [each.ids for each in self._tokenizer.encode_batch(texts)]
        lengths, vectors = np.array([*map(len, ids)]), np.empty((len(ids), self._config["hidden_size"]), np.float32)
        for length in np.unique(lengths):  # so that nothing is padded
            alike = np.flatnonzero(lengths == length)
            for some in np.array_split(alike, -(-len(alike) // BATCH)):
                vectors[some] = self._mean_state(np.array([ids[place] for place in some]))
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def main(out: str, corpus: str, model: str, count: str = "25000") -> None:
    (texts, queries), (name, before_chunk, before_query) = (
        {"docstrings": docstrings, "manuals": manuals}[corpus](),
        MODELS[model],
    )
    print(len(texts), "chunks, such as", texts[:2], "and", len(queries), "queries, such as", queries[:6], flush=True)
    bert = Bert(name)
    vectors = bert.embed([before_chunk + text for text in texts[: int(count)]])
    np.savez(out, vectors=vectors, queries=bert.embed([before_query + query for query in queries]))


if __name__ == "__main__":
    main(*sys.argv[1:])
