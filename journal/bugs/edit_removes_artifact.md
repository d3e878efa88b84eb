# An edit removed an artifact whose parents were gone

- **Found by** a reviewer of the history (a model).
- **How it showed.** A roll-up's only parent was posted anew from other records, and erased with those. An edit of the
  roll-up's own source, or `reembed --rebuild`, then deleted it, though nothing in it was erased.
- **Cause.** A rebuild with no parent left was always taken for the end of an erasure.
- **Fix.** An artifact that has content keeps it, and its rebuild is set aside. So `jobs list` shows that it is behind, and a
  new post of it or of the parent cures it. Rebuilding it from its source records was the other way, but would give a recipe
  inputs that nobody declared.
- **Test.** `test_an_edit_is_followed_through_a_parent_that_is_gone`, which used to expect the removal. The simulation's
  checks for left jobs and old text now pass over such an artifact, if it is set aside.
- **Cost.** It keeps its old text, and the cluster warns, until somebody posts it again.
