"""One tenant's heavy work, beside which sick_ward.py measures the other tenants.

    python benchmarks/neighbour.py import CLIENT_TOML SECONDS

`import` sends four batches of 1,000 records at once for that long. Half of the records belong to one person, whom
`giant_erasure` then erases. `leaving` erases the whole tenant.
"""

import argparse
import asyncio
import itertools
import time

import numpy as np

from efface.api.schemas import Target
from efface.client import AsyncClient

DEEDS = "import", "giant_erasure", "leaving"
TENANT, GIANT = "neighbour", "giant"
BATCHES_AT_ONCE, RECORDS, CHUNKS, DIM = 4, 1000, 4, 64


async def keep_importing(client: AsyncClient, seconds: float) -> None:
    random, batches, began_s = np.random.default_rng(), itertools.count(), time.monotonic()

    def record(number: int) -> dict[str, object]:
        vectors, words = random.standard_normal((CHUNKS, DIM), np.float32), random.zipf(1.3, (CHUNKS, 17)).tolist()
        chunks = [{"text": " ".join(map("w{}".format, words[at])), "vector": vectors[at]} for at in range(CHUNKS)]
        return {"id": f"r{number}", "subjects": [GIANT if number % 2 else f"p{number // 24}"], "chunks": chunks}

    async def send() -> None:
        while time.monotonic() < began_s + seconds:
            first = next(batches) * RECORDS
            await client.put_records(TENANT, list(map(record, range(first, first + RECORDS))))

    await asyncio.gather(*(send() for _ in range(BATCHES_AT_ONCE)))
    chunks = next(batches) * RECORDS * CHUNKS
    print(f"imported {chunks:,} chunks, {chunks / (time.monotonic() - began_s):,.0f} a second")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("deed", choices=DEEDS)
    parser.add_argument("client_toml")
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    async with AsyncClient(options.client_toml) as client:
        if options.deed == "import":
            await keep_importing(client, options.seconds)
        else:
            began_s, target = time.monotonic(), Target(everything=True) if options.deed == "leaving" else GIANT
            await (await client.erase(TENANT, target)).wait(600)
            print(f"the erasure was complete after {time.monotonic() - began_s:.0f} s")


if __name__ == "__main__":
    asyncio.run(main())
