"""Embeds this Python's docstrings with all-MiniLM-L6-v2, as real data for `benchmarks/index_recall.py`.

python experiments/sentence_vectors.py OUT.npy [COUNT]      (needs onnxruntime, huggingface-hub and tokenizers<1)
"""

import ast
import re
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer

MODEL = "Xenova/all-MiniLM-L6-v2"
BATCH = 64


def sentences() -> Iterator[str]:
    for folder in {sysconfig.get_path("stdlib"), sysconfig.get_path("purelib")}:
        for path in sorted(Path(folder).rglob("*.py")):
            try:
                tree = ast.parse(path.read_bytes())
            except (SyntaxError, ValueError):
                continue
            for node in ast.walk(tree):
                if isinstance(node, ast.Module | ast.ClassDef | ast.FunctionDef):
                    for sentence in re.split(r"\.\s|\n\n", ast.get_docstring(node) or ""):
                        if 5 <= len(sentence.split()) <= 40:
                            yield " ".join(sentence.split())


def main(out: str, count: str = "50000") -> None:
    texts = sorted(set(sentences()))
    texts = sorted(np.random.default_rng(1).permutation(texts)[: int(count)].tolist(), key=len)
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
    tokenizer.enable_padding()
    tokenizer.enable_truncation(64)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 4
    session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"), options)
    pooled = []
    for start in range(0, len(texts), BATCH):
        encoded = tokenizer.encode_batch(texts[start : start + BATCH])
        ids, mask = np.array([one.ids for one in encoded]), np.array([one.attention_mask for one in encoded])
        (states,) = session.run(None, {"input_ids": ids, "attention_mask": mask, "token_type_ids": 0 * ids})
        pooled.append((states * mask[:, :, None]).sum(axis=1))
    vectors = np.random.default_rng(2).permutation(np.vstack(pooled))
    np.save(out, (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32))
    print(len(vectors), "sentences")


if __name__ == "__main__":
    main(*sys.argv[1:])
