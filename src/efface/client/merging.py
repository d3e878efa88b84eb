"""The refusal that a caller must not overlook, since a record goes on being served with its old content."""

from efface.api.schemas import WriteResult
from efface.base.errors import Refused


class HasErasedSubject(Refused):
    """The records in `ids` were not changed. All others of the call were written, and `results` has every result."""

    def __init__(self, results: list[WriteResult]) -> None:
        self.results = results
        self.ids = [result.id for result in results if result.status == "has_erased_subject"]
        super().__init__(
            409,
            "has_erased_subject",
            f"{len(self.ids)} of {len(results)} records would gain an erased person, and keep their old content. "
            "Write them without that person, or with `merge` if they are theirs, which erases them",
        )
