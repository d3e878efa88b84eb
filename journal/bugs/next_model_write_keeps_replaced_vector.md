# A removed chunk's vector went on finding its record

**Found by** a tester (a model), with `next_model_write_keeps_replaced_vector.py`.

**How it showed.** A write of the new model removed the first of two chunks with no text. The serving model found the record by the removed chunk's vector.

**Cause.** Two empty texts passed for the same chunk, in one direction.

**Fix.** A chunk with no text is matched by its vector of the model that the write brings, wherever it has moved. Those left go by their order, unless the write has fewer of them or replaces a vector.
One that is left with only the next model's vector is set aside. It used to be sent to a worker as empty text.

**Test.** `test_a_chunk_with_no_text_keeps_only_its_own_other_vector`, `test_a_first_write_of_the_next_model_with_fewer_chunks_keeps_no_vector_on_a_guess`, `test_an_item_with_only_the_next_models_vector_and_no_text_is_left_to_its_writer`

**Cost.** Matching three chunks of an update that brings no vectors takes 6.6 µs, up from 4.0. A writer that removes such a chunk with the record's first new vectors must send the old model's again. A first new vector for a replaced chunk with no text still keeps the old one, since nothing tells the two apart.

**Two faults of this fix,** which a tester (a model) found with `dual_write_crosses_vectors` and `old_model_lacks_textless_unsaid`. A record's first new vectors were paired by order even if a chunk had been
added or moved, and the old model's write then carried them to the wrong chunks. The order now counts only if the number of such chunks stays. A write that only reorders them keeps no
other vector for those that move, since it may follow such a pairing. The serving model also says `partial` while it lacks a chunk with no text. After a cancel such a chunk has no vector, and is only listed as set aside.
Tests: `test_a_first_write_of_the_next_model_that_moves_chunks_crosses_no_vectors` and `test_the_serving_model_says_partial_while_it_lacks_a_chunk_with_no_text`.
A first try at the second fault said `partial` only for a moment in each half minute, since the shard's next pass did not look at items that are set aside.

**Still open** (`tests/known_bugs/test_chunks_with_no_text.py`, from a review by a model). The fix costs the serving model its vectors of such chunks when the next model's write reorders them, or adds one with the
record's first new vectors. Its searches say `partial` after a minute, until the writer sends them. Vectors still cross if the first new vectors come reordered and the old model's write then changes the number of chunks too.
Ids for chunks would end both.
