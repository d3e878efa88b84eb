# The manual gave a custodian's token three calls that it may not make

**Found by** a tester (a model), with the script `custodian_roles_differ_from_manual`.

**How it showed.** `/v1/whoami`, `/v1/cluster` and `/metrics` answered 403.

**Cause.** The test that compares the table with the routes wrote "any" and "all but metrics" without counting the
roles.

**Fix.** The table was what was wrong: docs/outside-stores.md confines the token to its custodian and that one's
tenants, and a purger needs none of these calls. The test now derives the exceptions from the routes.

**Test.** `test_the_manual_lists_every_endpoint_with_its_roles`.

**Cost.** Nothing.
