"""What a stored artifact says of where it came from."""

from efface.base.items import Item, artifact_detail
from efface.engine.lineage.encoding import Numbers, decode


def parent_numbers(artifact: Item) -> Numbers:
    """The numbers of the records that it names as parents, dead ones too."""
    declared = artifact_detail(artifact.body.detail).records if artifact.body else None
    return decode(artifact.head.sources if declared is None else declared)
