"""LangChain's store hides a refusal, or does less than it says."""

import contextlib
import warnings

import pytest
from langchain_core.documents import Document
from langchain_core.indexing import InMemoryRecordManager, index

from efface.client import Chunk, Record, Refused, Unavailable
from efface.langchain import AnswerRefused, EffaceVectorStore
from tests.known_bugs.marks import known_bug
from tests.langchain.test_store import EMBEDDING
from tests.set_up import need


@pytest.fixture
def store(client, tenant):
    return EffaceVectorStore(client, tenant, EMBEDDING, revision_key="rev")


def ticket(text, name="T-1", **metadata):
    return Document(text, id=name, metadata={"subjects": ["ada"]} | metadata)


def redact(store):
    redaction = Record("T-1", ["ada"], [Chunk("my card is ****")], revision=2, redact=True)
    need(store.client.put_records(store.tenant, [redaction])[0].erasure, "a redaction")


@known_bug("langchain_reindex_loses_documents")
def test_indexing_the_same_documents_again_keeps_them_all(store):
    manager = InMemoryRecordManager("tickets")
    documents = [ticket(f"paragraph {n}", None, source="T-1", rev=3) for n in range(150)]
    for _ in range(2):
        index(documents, manager, store, cleanup="incremental", source_id_key="source", key_encoder="sha256")
    assert len(store.get_by_ids(manager.list_keys())) == 150


@known_bug("langchain_update_after_redaction_is_dropped")
def test_an_update_after_a_redaction_is_stored_or_refused(store):
    store.add_documents([ticket("my card is 4111")])
    redact(store)
    with contextlib.suppress(Refused):
        store.add_documents([ticket("the refund has come")])
        assert store.get_by_ids(["T-1"])[0].page_content == "the refund has come"


@known_bug("langchain_cannot_delete_redacted")
def test_a_redacted_document_can_be_deleted(store):
    store.add_documents([ticket("my card is 4111", rev=1)])
    redact(store)
    with contextlib.suppress(Refused):
        store.delete(["T-1"])
    assert not store.get_by_ids(["T-1"])


@known_bug("langchain_delete_keeps_answer")
def test_an_answer_that_is_deleted_is_gone(store):
    store.add_documents([ticket("my card is 4111", rev=1)])
    answer = store.post_answer("Her card is 4111", store.get_by_ids(["T-1"]), asked_by="cy")
    assert not (store.delete([answer.id]) and store.client.get_artifact(store.tenant, answer.id))


@known_bug("langchain_answer_from_deleted_text")
def test_an_answer_from_a_deleted_text_is_refused_though_its_id_is_written_again(store):
    store.add_documents([ticket("my card is 4111", rev=1)])
    read = store.get_by_ids(["T-1"])
    store.client.put_records(store.tenant, [Record("T-1", deleted=True, cascade=True, revision=2)])
    store.add_documents([ticket("thank you", rev=3)])
    with contextlib.suppress(AnswerRefused):
        assert not store.post_answer("Her card is 4111", read, asked_by="cy")


@known_bug("langchain_hides_partial_search")
def test_a_partial_search_is_not_passed_off_as_whole(store):
    store.add_documents([ticket("my parcel is late")])
    store.client.reembed(store.tenant, model="second")
    later = EffaceVectorStore(store.client, store.tenant, EMBEDDING, model="second")
    with contextlib.suppress(Refused, Unavailable), warnings.catch_warnings(record=True, action="always") as warned:
        assert later.similarity_search("my parcel is late") or warned


@known_bug("langchain_hybrid_threshold_finds_nothing")
def test_a_hybrid_retriever_with_a_threshold_finds_the_querys_own_text(store):
    store.add_documents([ticket("my parcel is late")])
    options = {"score_threshold": 0.5, "hybrid": True}
    retriever = store.as_retriever(search_type="similarity_score_threshold", search_kwargs=options)
    assert retriever.invoke("my parcel is late")
