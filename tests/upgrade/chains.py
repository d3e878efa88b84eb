"""A second sample, of artifacts that list all their ancestors and lie on the first shard, over wide records."""

from efface import Client
from tests.snapshots.living import until

TENANTS = {"one": 1, "spread": 3}
DEPTH, RECORDS, DIM = 8, 24, 128
LINKS, NOTES = ([f"{kind}{at}" for at in range(DEPTH)] for kind in ("link", "note"))
NAMES = [*LINKS, *NOTES, "latest", "of r20", "of r21", "near"]


def vector(number: int) -> list[float]:
    return [float(at == number) for at in range(DIM)]


def post(client: Client, tenant: str, name: str, record: int | None, parent: str = "", recipe: bool = False) -> None:
    """Returns once it has content."""
    parents: list[dict] = [] if record is None else [{"record": f"r{record}"}]
    if parent:
        parents.append({"artifact": parent, "version": client.get_artifact(tenant, parent).version})
    content = {"recipe": "summary"} if recipe else {"text": f"posted {name}", "vector": vector(DIM - 1)}
    [result] = client.put_artifacts(tenant, [{"id": name, "kind": "summary", "parents": parents} | content])
    assert result.status == "stored"
    until(lambda: client.get_artifact(tenant, name))


def fill(client: Client) -> None:
    """`link3` has a recipe and is made from r3 and `link2`. `note3` has none, and is made from r11 and `note2`."""
    for tenant, shards in TENANTS.items():
        client.put_tenant(tenant, shards=shards)
        chunks = [[{"text": f"word{number}", "vector": vector(number)}] for number in range(RECORDS)]
        client.put_records(
            tenant, [{"id": f"r{n}", "subjects": [f"u{n}"], "chunks": chunks[n]} for n in range(RECORDS)]
        )
        for at in range(DEPTH):
            post(client, tenant, LINKS[at], at, LINKS[at - 1] if at else "", recipe=True)
            post(client, tenant, NOTES[at], DEPTH + at, NOTES[at - 1] if at else "")
        for number in 20, 21:
            post(client, tenant, "latest", number)
            post(client, tenant, f"of r{number}", None, "latest")
        post(client, tenant, "near", 22)


def contents(client: Client) -> dict:
    def of(tenant: str) -> dict:
        found = {name: client.get_artifact(tenant, name) for name in NAMES}
        return {
            "artifacts": {name: one and [one.version, one.text] for name, one in found.items()},
            "reached": [sorted(client.lineage(tenant, subject=f"u{number}").artifacts) for number in range(RECORDS)],
            "nearest": [client.search(tenant, vector=vector(n), k=1, kinds=["chunk"]).hits[0].record for n in (0, 23)],
        }

    return {tenant: of(tenant) for tenant in TENANTS}
