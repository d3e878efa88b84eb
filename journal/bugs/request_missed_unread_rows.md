# A request was complete while an outside store had her rows

It was a known issue. A tester (a model) also showed it in a tenant that had matched her user id, for a row under her address.

**How it showed.** A row with no keys named her in a tenant that had not matched. After `complete`, the purger's daily check gave it keys, and it was served.

**Cause.** A request matched once, and only what the cluster knew.

**Fix.** An erasure request that has a match stays `verifying` until each purger of its tenants has read its store. A registration that names one of its ids
is a late match, and gets an erasure under its reference ([aliases](../aliases.md)). The purgers of 0.4.0 take such a read for a sweep.

**Tests.** In `test_requests_and_rows.py`.

**Cost.** Requests share reads of the whole store, and a purger rests nine times as long as one took, up to an hour. Tasks wait while it reads. A purger that is away,
or a row that it cannot judge, holds up the requests for its tenants, though not their certificates. It needs version 8.

**The first fix let one tenant's row hold up all.** A tester (a model) sent a request for one tenant, which stayed `verifying` because another's row named no subject.
A read that had left out any tenant did not count. Now it is logged with those tenants, and only requests that name one of them, or all tenants, wait on.
The purger still repeats the read until the row is mended. The test is `test_a_faulty_row_holds_up_only_the_requests_for_its_tenant`.
