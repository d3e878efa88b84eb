"""A LangChain vector store and retriever whose answers an erasure reaches. It needs `efface[langchain]`."""

try:
    import langchain_core  # noqa: F401
except ModuleNotFoundError as missing:
    raise ModuleNotFoundError('efface.langchain needs `pip install "efface[langchain]"`', name=missing.name) from None

from efface.langchain.store import AnswerRefused, EffaceRetriever, EffaceVectorStore, NotStored

__all__ = ["AnswerRefused", "EffaceRetriever", "EffaceVectorStore", "NotStored"]
