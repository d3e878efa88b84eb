"""efface.langchain on real nodes: LangChain's own standard tests, and what they do not know of."""

import json
import subprocess
import sys
import uuid

import pytest
from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_core.indexing import InMemoryRecordManager, index
from langchain_tests.integration_tests.vectorstores import VectorStoreIntegrationTests

from efface.client import Chunk, Client, Record, Refused
from efface.langchain import AnswerRefused, EffaceRetriever, EffaceVectorStore, NotStored

CARD = "4111111111111111"
EMBEDDING = DeterministicFakeEmbedding(size=6)


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as client:
        yield client


@pytest.fixture
def store(client):
    """With an article, and a ticket of Ben's."""
    store = EffaceVectorStore(client, f"rag-{uuid.uuid4()}", EMBEDDING, revision_key="rev")
    store.add_texts(["Refunds take five days"], [{"topic": "refunds"}], ids=["article"], impersonal=True)
    store.add_documents([Document("I was charged twice", id="T-1", metadata={"subjects": "ben", "rev": 1})])
    return store


class TestStandard(VectorStoreIntegrationTests):
    @pytest.fixture
    def vectorstore(self, client):
        return EffaceVectorStore(client, f"standard-{uuid.uuid4()}", self.get_embeddings(), impersonal=True)


def texts_with(store, word):
    return sorted(hit.text for hit in store.client.search(store.tenant, word).hits)


def refusal_of(store, documents, asked_by="ada"):
    with pytest.raises(AnswerRefused, match="do not show") as refusal:
        store.post_answer(f"Refunded to {CARD}", documents, asked_by)
    assert not texts_with(store, CARD)
    return refusal.value.code


@pytest.mark.parametrize("erased", ["ada", "ben"])
async def test_a_conversation_goes_with_whoever_asked_and_with_the_people_in_its_documents(store, erased):
    retriever = store.as_retriever(search_kwargs={"hybrid": True})
    documents = await retriever.ainvoke("charged twice")
    assert isinstance(retriever, EffaceRetriever) and [each.id for each in documents] == ["T-1", "article"]
    documents = [Document(**json.loads(each.model_dump_json())) for each in documents]  # as a checkpoint would
    first = retriever.post_answer(f"Ada, we have refunded {CARD}", documents, "ada")
    await retriever.apost_answer(f"Yes, {CARD}", [first], ["agent-7"])
    assert len(texts_with(store, CARD)) == 2 and len(retriever.invoke(CARD)) == 2  # no answer is retrieved unasked
    [erasure] = store.client.erase(store.tenant, erased).wait()
    assert erasure.found and not texts_with(store, CARD)
    assert texts_with(store, "refunds") == ["Refunds take five days"]


def test_an_answer_needs_no_document_but_does_need_somebody(store):
    answer = store.post_answer("Hello", [], 17, id="greeting", metadata={"channel": "chat"})
    stored = store.client.get_artifact(store.tenant, answer.id)
    assert (stored.id, stored.kind, stored.subjects, stored.meta) == ("greeting", "answer", ["17"], {"channel": "chat"})
    for nobody in None, "", [], [None], 1.0, True:
        with pytest.raises(ValueError, match="asked_by"):
            store.post_answer("Hello", [], nobody)
    with pytest.raises(ValueError, match="no `id`"):
        store.post_answer("Hello", [Document("from the web")], "ada")


def test_it_raises_if_the_asker_or_a_document_has_gone_since_it_was_read(store):
    article, ticket = store.get_by_ids(["article", "T-1"])
    store.client.erase(store.tenant, "cy")
    assert refusal_of(store, [article], "cy") == "erased"
    redacted = Record("T-1", ["ben"], [Chunk("clean", EMBEDDING.embed_query("clean"))], revision=2, redact=True)
    store.client.put_records(store.tenant, [redacted])
    assert refusal_of(store, [article, ticket]) == "stale_parent"
    [ticket] = store.similarity_search("clean", k=1)
    earlier = store.post_answer("Fine", [ticket], "ada", id="a")
    store.post_answer("Better", [ticket], "ada", id="a")
    assert refusal_of(store, [earlier]) == "stale_parent"
    store.client.erase(store.tenant, "ben")
    assert refusal_of(store, [ticket]) == "erased"
    store.delete(["article"])
    assert refusal_of(store, [article]) == "unknown_parent"


def test_a_document_must_name_its_people_unless_it_is_called_impersonal(store):
    for metadata, problem in ({}, "impersonal=True"), ({"subjects": [1.5]}, "must be a person's id"):
        with pytest.raises(ValueError, match=problem):
            store.add_texts(["first", "second"], [{"subjects": ["ada"]}, metadata])
    with pytest.raises(TypeError, match="subjects"):
        store.add_texts(["first"], impersonal=True, subjects=["ada"])
    assert not texts_with(store, "first")
    store.add_texts(["hers"], [{"subjects": ["ada"]}], ids=["hers"], impersonal=True)
    store.client.erase(store.tenant, "ada")
    assert store.add_texts(["hers", "his"], [{"subjects": "ada"}, {"subjects": "ben"}], ids=["1", "2"]) == ["2"]
    assert not store.get_by_ids(["hers", "1"])


def test_late_revisions_are_passed_over_and_other_refusals_raise(store):
    store.add_texts(["late"], [{"subjects": "ben", "rev": 0}], ids=["T-1"])
    assert store.get_by_ids(["T-1"])[0].page_content == "I was charged twice"
    store.add_texts(["in ms"], [{"subjects": "ben", "rev": 1_780_000_000_000}], ids=["T-2"])
    with pytest.raises(NotStored) as refusal:
        store.add_texts(["in s"], [{"subjects": "ben", "rev": 1_790_000_000}], ids=["T-2"])
    assert refusal.value.ids == ["T-2"]
    with pytest.raises(Refused, match="revision"):
        store.add_texts(["text"], [{"subjects": "ben", "rev": "A"}])
    with pytest.raises(ValueError, match="ids"):
        store.delete()


def test_filters_scores_and_thresholds(store):
    assert [each.id for each in store.similarity_search("any", filter={"topic": "refunds"})] == ["article"]
    assert [each.id for each in store.similarity_search_by_vector([1.0] * 6, subject="ben")] == ["T-1"]
    retriever = store.as_retriever(search_type="similarity_score_threshold", search_kwargs={"score_threshold": 0.99})
    assert [each.id for each in retriever.invoke("Refunds take five days")] == ["article"]
    store.post_answer("Five days", [], "ada", id="a")
    [found] = store.similarity_search("days", hybrid=True, kinds=["answer"])
    assert store.client.get_artifact(store.tenant, store.post_answer("So", [found], "cy").id).parents[0].artifact == "a"


def test_langchains_indexing_keeps_it_in_step(client):
    store = EffaceVectorStore.from_texts([], EMBEDDING, client=client, tenant=f"kb-{uuid.uuid4()}", impersonal=True)
    manager = InMemoryRecordManager("kb")
    for texts in ["one", "two"], ["two", "three"]:
        index(list(map(Document, texts)), manager, store, cleanup="full", key_encoder="sha256")
    assert sorted(each.page_content for each in store.similarity_search("any")) == ["three", "two"]


def test_only_this_package_needs_the_extra():
    code = "import sys; sys.modules['langchain_core'] = None; import efface.cli.main, efface.client, efface.langchain"
    told = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stderr
    assert told.splitlines()[-1].endswith('needs `pip install "efface[langchain]"`')
