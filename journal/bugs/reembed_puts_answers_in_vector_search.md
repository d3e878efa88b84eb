# A change of model put answers into searches by vector

**Found by** a tester (a model), with `reembed_puts_answers_in_vector_search.py`.

**How it showed.** Answers were posted with text and no vector. After a change of model, a search by vector returned them, with other customers' questions.

**Cause.** The change queued every artifact that had text.

**Fix.** It leaves one that has no vector and awaits none, unless `rebuild` asks for its recipe.

**Test.** `test_a_change_gives_no_vector_to_an_artifact_that_was_posted_without_one`

**Cost.** None. A vector that an earlier change has given stays until the artifact is posted with other content or deleted.
