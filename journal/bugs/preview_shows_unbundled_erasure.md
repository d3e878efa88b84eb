# A preview showed an erasure that a restore could take back

Found by a tester (a model), with the script `preview_shows_unbundled_erasure`.

**How it showed.** With the bundle away, `efface erase` failed, and `--dry-run` then said "erased already". A restore brought
the person back.

**Cause.** Previews did not wait for the bundle.

**Fix.** A preview waits until the bundle has the tombstones that it shows. It does not wait for the tenant's later ones, so
a list with people who were erased earlier can still be previewed and erased while the bundle is away.

A worker's `erased`, for a result or a lease, had the same fault, and is `expired` until then. The refusal `tenant_erased` waits too.

**Tests.** `test_a_preview_shows_an_erasure_only_once_the_bundle_holds_it`, and those of `test_shown_erasures.py`.

**Cost.** While the bundle is away, a preview that names a person whose erasure it lacks gets 503.
