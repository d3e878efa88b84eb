"""Between LangChain's documents and records. A document's `metadata` says which version was read, under one key.

Nothing else could carry that, since chains copy and serialise documents, and keep only their three fields.
"""

from typing import Any

from langchain_core.documents import Document

from efface.api.schemas import Hit, Parent, StoredRecord

READ = "efface"  # a record's `revision`, or an artifact's `version`. A record with no revision has no such key
SUBJECTS = "subjects"


def of_hit(hit: Hit) -> Document:
    if hit.artifact is not None:
        return document(hit.artifact, hit.text, hit.meta or {}, version=hit.version)
    return document(hit.record or "", hit.text, hit.meta or {}, revision=hit.revision)


def of_record(record: StoredRecord) -> Document:
    text = "\n".join(chunk.text for chunk in record.chunks)
    return document(record.id, text, record.meta, revision=record.revision)


def document(id_: str, text: str, meta: dict[str, Any], **read: int | None) -> Document:
    return Document(text, id=id_, metadata=meta_in(meta) | ({} if None in read.values() else {READ: read}))


def meta_in(metadata: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in metadata.items() if key != READ}


def as_parent(read: Document) -> Parent:
    if not read.id:
        raise ValueError("a document has no `id`, so no erasure could reach an answer that was made from it")
    cited = read.metadata.get(READ, {})
    if "version" in cited:
        return Parent(artifact=read.id, version=cited["version"])
    return Parent(record=read.id, revision=cited.get("revision"))


def people_in(given: object, what: str) -> list[str]:
    """One id or several. Nothing else is made into text, since an erasure would miss a person who is misspelled."""
    people = list(given) if isinstance(given, list | tuple | set | frozenset) else [] if given is None else [given]
    if not all(type(person) is int or (isinstance(person, str) and person) for person in people):
        raise ValueError(f"{what} must be a person's id or a list of ids, each a text or a whole number")
    return list(map(str, people))
