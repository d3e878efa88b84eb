# A post with the same text lost the other model's vector

**Found by** a tester (a model), with `reposted_artifact_loses_other_model.py`.

**How it showed.** During a change with `keep_serving`, an artifact was posted with the new model's vector and another `meta`. The serving model's searches missed it, also after a cancel.

**Cause.** Only an exact repeat kept the other vector. Records had a rule of their own.

**Fix.** Both use `engine/kept_vectors.py`. A vector may be made from parents' vectors, so a post that drops a parent keeps none: that parent's erasure would no longer reach it. Its text is queued instead.

**Test.** `test_a_post_with_the_same_text_keeps_the_other_models_vector`, `test_a_post_that_the_finish_overtakes_keeps_the_new_vector_of_its_text`, `test_a_post_that_drops_a_parent_keeps_no_vector_that_may_be_made_from_it`

**Cost.** Such a post reads the stored artifact once more.
