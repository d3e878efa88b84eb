"""A source's feed that is needlessly refused when it is sent again."""

from contextlib import suppress

from efface.client import Chunk, NotRedacted, Record
from tests.known_bugs.marks import known_bug


@known_bug("replayed_redaction_raises")
def test_a_redaction_can_be_sent_again_after_a_later_one_that_adds_words(client, tenant):
    first = Record("t", ["ada"], [Chunk("card # pin 77")], revision=2, redact=True)
    later = Record("t", ["ada"], [Chunk("card # pin # thanks")], revision=3, redact=True)
    made, _ = client.put_records(tenant, [first, later])
    repeated = None
    with suppress(NotRedacted):
        repeated = client.put_records(tenant, [first])[0].erasure
    assert repeated == made.erasure
