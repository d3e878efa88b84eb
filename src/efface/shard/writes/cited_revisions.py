"""Finds the posts whose content was made from text that has been edited since. No report of that edit is still due."""

from efface.base.tasks import paced_by
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard.calls import ArtifactDraft
from efface.shard.writes.updates import edit_in


class CitedRevisions:
    def __init__(self) -> None:
        self._sound: dict[bytes, list[int] | None] = {}  # by artifact, the parents' versions that it is known to suit

    async def check(self, slice_: Slice, drafts: list[ArtifactDraft]) -> None:
        def weight_of(cited: tuple[bytes, bytes, int]) -> int:
            return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(cited[1]) if slice_.catalog.alive(cited[1]) else 0)

        posts = [draft for draft in drafts if draft.content and draft.recipe and draft.revisions]
        self._sound = {draft.key: _versions(slice_, draft) for draft in posts}
        citations = ((draft.key, *cited) for draft in posts for cited in draft.revisions.items() if cited[1] >= 0)
        async for some in paced_by(citations, STEP_BYTES, weight_of):
            for artifact, record, revision in some:
                if slice_.catalog.alive(record) and revision < edit_in(slice_.stored(record)).rewritten_revision:
                    self._sound[artifact] = None

    def is_behind(self, slice_: Slice, draft: ArtifactDraft) -> bool:
        """Any change of a parent since the check counts."""
        return draft.key in self._sound and self._sound[draft.key] != _versions(slice_, draft)


def _versions(slice_: Slice, draft: ArtifactDraft) -> list[int]:
    versions: list[int] = slice_.catalog.living(list(draft.revisions))[0].tolist()
    return versions
