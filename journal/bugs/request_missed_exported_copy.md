# A request was complete while a tenant's copy served her

**Found by** a tester (a model), following the manual's export and import.

**How it showed.** The copy had her user id and no aliases, so her request for all tenants did not match there. `export --subject` with her alias printed nothing, with exit 0.

**Cause.** Only digests of aliases are stored, and they go by tenant, so no export can carry them. Nothing said that the tenant had any.

**Fix.** A tenant's settings and its exported lines have `has_aliases`. An import refuses such a file for a tenant that has none, unless it gets
`--without-aliases`. `export --subject` fails if it finds nothing in such a tenant.

**Test.** `test_an_export_is_not_copied_into_a_tenant_that_lacks_its_aliases`.

**Cost.** 19 bytes a line. The importer of 0.4.0 refuses those lines.
