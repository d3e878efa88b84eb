"""One tenant as a LangChain vector store. Each document is a record with one chunk."""

import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Self

from langchain_core.documents import Document
from langchain_core.embeddings import Embeddings
from langchain_core.runnables.config import run_in_executor
from langchain_core.vectorstores import VectorStore, VectorStoreRetriever

from efface.api.schemas import Artifact, Chunk, Record, WriteResult
from efface.base.errors import Refused
from efface.client import Client
from efface.langchain.documents import SUBJECTS, as_parent, document, meta_in, of_hit, of_record, people_in

People = str | int | Sequence[str | int]

_WHY_REFUSED = {
    "erased": "whoever asked, or a document that it was made from, has been erased",
    "stale_parent": "a document has been redacted or replaced since it was read; retrieve and answer again",
    "unknown_parent": "a document has been deleted since it was read, or is not this tenant's",
}


class AnswerRefused(Refused):
    """The answer was not stored, and must not be shown. `code` is the status of its post."""

    def __init__(self, result: WriteResult) -> None:
        why = _WHY_REFUSED.get(result.status, f"its post got `{result.status}`")
        super().__init__(409, result.status, f"do not show this answer: {why}")


class NotStored(Refused):
    """The documents in `ids` were not changed. All others of the call were, and `results` has every result."""

    def __init__(self, results: list[WriteResult], refused: list[WriteResult]) -> None:
        self.results, self.ids = results, [result.id for result in refused]
        first = refused[0].message or f"the first got `{refused[0].status}`"
        super().__init__(409, refused[0].status, f"{len(refused)} of {len(results)} documents were refused: {first}")


class EffaceVectorStore(VectorStore):
    """A document names its people in `metadata["subjects"]`. With `impersonal`, one that names nobody is taken too.

    `revision_key` is the key of `metadata` with the source's revision. `model` is the name of the tenant's model.
    """

    def __init__(
        self,
        client: Client,
        tenant: str,
        embedding: Embeddings,
        *,
        impersonal: bool = False,
        revision_key: str | None = None,
        model: str | None = None,
    ) -> None:
        if not isinstance(client, Client):
            raise TypeError("give an `efface.Client`; the store's async methods run its calls in threads")
        self.client, self.tenant, self._embedding = client, tenant, embedding
        self._impersonal, self._revision_key, self._model = impersonal, revision_key, model

    @classmethod
    def from_texts(
        cls,
        texts: list[str],
        embedding: Embeddings,
        metadatas: list[dict[str, Any]] | None = None,
        *,
        ids: list[str] | None = None,
        **kwargs: Any,
    ) -> Self:
        """The other arguments are the constructor's."""
        store = cls(embedding=embedding, **kwargs)
        store.add_texts(texts, metadatas, ids=ids)
        return store

    @property
    def embeddings(self) -> Embeddings:
        return self._embedding

    def as_retriever(self, **kwargs: Any) -> "EffaceRetriever":
        tags = kwargs.pop("tags", None) or self._get_retriever_tags()
        return EffaceRetriever(vectorstore=self, tags=tags, **kwargs)

    # Writing

    def add_documents(self, documents: list[Document], **kwargs: Any) -> list[str]:
        """Takes `ids` and `impersonal`. Returns the ids, but for those of documents that an erasure covers."""
        ids, impersonal = kwargs.pop("ids", None), kwargs.pop("impersonal", self._impersonal)
        if unknown := kwargs.keys() - {"batch_size"}:  # LangChain's indexing passes that. The client makes its own
            raise TypeError(f"unknown argument `{min(unknown)}`")
        if ids is not None and len(ids) != len(documents):
            raise ValueError(f"there are {len(ids)} ids for {len(documents)} documents")
        names = ids or [each.id for each in documents]
        records = [self._record(each, name, impersonal) for each, name in zip(documents, names, strict=True)]
        vectors = self._embedding.embed_documents([each.page_content for each in documents]) if documents else []
        for record, vector in zip(records, vectors, strict=True):
            record.chunks[0].vector = vector
        return [result.id for result in self._put(records) if result.status != "erased"]

    def _record(self, given: Document, name: str | None, impersonal: bool) -> Record:
        subjects = people_in(given.metadata.get(SUBJECTS), f'`metadata["{SUBJECTS}"]`')
        if not (subjects or impersonal):
            raise ValueError(
                f'a document has no `metadata["{SUBJECTS}"]`, so no erasure would reach it. '
                "List the people whom it is about, or pass `impersonal=True` if it is about nobody"
            )
        return Record(
            name or str(uuid.uuid4()),
            subjects,
            [Chunk(given.page_content)],
            meta=meta_in(given.metadata),
            revision=given.metadata.get(self._revision_key) if self._revision_key else None,
            impersonal=not subjects,
        )

    def delete(self, ids: list[str] | None = None, **kwargs: Any) -> bool:
        """This is no erasure: answers that were made from the documents stay."""
        if ids is None or isinstance(ids, str):
            raise ValueError("give a list of `ids`; to remove all of a tenant, erase it")
        self._put([Record(name, deleted=True) for name in ids])
        return True

    def _put(self, records: list[Record]) -> list[WriteResult]:
        results = self.client.put_records(self.tenant, records, model=self._model)
        if refused := [each for each in results if each.reason or each.status not in ("stored", "stale", "erased")]:
            raise NotStored(results, refused)
        return results

    # Reading

    def get_by_ids(self, ids: Sequence[str], /) -> list[Document]:
        found = (self.client.get_record(self.tenant, name) for name in dict.fromkeys(ids))
        return [of_record(record) for record in found if record]

    def similarity_search(self, query: str, k: int = 4, **kwargs: Any) -> list[Document]:
        return [found for found, _ in self.similarity_search_with_score(query, k, **kwargs)]

    def similarity_search_with_score(
        self, query: str, k: int = 4, *, hybrid: bool = False, **kwargs: Any
    ) -> list[tuple[Document, float]]:
        """`hybrid` searches by the query's words too. `filter` tests `metadata`, and the rest is as `Client.search`."""
        return self._search(query if hybrid else None, self._embedding.embed_query(query), k, **kwargs)

    def similarity_search_by_vector(self, embedding: list[float], k: int = 4, **kwargs: Any) -> list[Document]:
        return [found for found, _ in self._search(None, embedding, k, **kwargs)]

    def _search(
        self,
        text: str | None,
        vector: list[float],
        k: int,
        filter: Mapping[str, Any] | None = None,
        kinds: Sequence[str] = ("chunk",),  # an earlier answer may tell of whoever asked then
        **more: Any,
    ) -> list[tuple[Document, float]]:
        more = {"meta": filter or None, "model": self._model} | more
        found = self.client.search(self.tenant, text, vector=vector, k=k, kinds=kinds, with_meta=True, **more)
        return [(of_hit(hit), hit.score) for hit in found.hits]

    def _select_relevance_score_fn(self) -> Callable[[float], float]:
        return lambda cosine: min(max(cosine, 0.0), 1.0)

    # Answers

    def post_answer(
        self,
        text: str,
        documents: Iterable[Document],
        asked_by: People,
        *,
        id: str | None = None,
        metadata: Mapping[str, Any] | None = None,
    ) -> Document:
        """Stores a model's answer, so that it goes with whoever asked and with each of the documents that it read.

        Call it before the answer is shown: it raises AnswerRefused if that must not be. The result can be one of the
        `documents` of the conversation's next answer.
        """
        if not (people := people_in(asked_by, "`asked_by`")):
            raise ValueError("`asked_by` names nobody; for an anonymous visitor, give the id of the session")
        name, meta = id or str(uuid.uuid4()), meta_in(dict(metadata or {}))
        answer = Artifact(name, "answer", list(map(as_parent, documents)), text=text, meta=meta, subjects=people)
        [result] = self.client.put_artifacts(self.tenant, [answer])
        if result.status != "stored":
            raise AnswerRefused(result)
        return document(name, text, meta, version=result.version)

    async def apost_answer(self, text: str, documents: Iterable[Document], asked_by: People, **more: Any) -> Document:
        return await run_in_executor(None, self.post_answer, text, documents, asked_by, **more)


class EffaceRetriever(VectorStoreRetriever):
    """What `EffaceVectorStore.as_retriever` returns. It posts answers as its store does."""

    vectorstore: EffaceVectorStore

    def post_answer(self, text: str, documents: Iterable[Document], asked_by: People, **more: Any) -> Document:
        return self.vectorstore.post_answer(text, documents, asked_by, **more)

    async def apost_answer(self, text: str, documents: Iterable[Document], asked_by: People, **more: Any) -> Document:
        return await self.vectorstore.apost_answer(text, documents, asked_by, **more)
