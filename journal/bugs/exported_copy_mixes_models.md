# A copy of a tenant had its vectors without their model's name

**Found by** a tester (a model), with `exported_copy_mixes_models.py`.

**How it showed.** A copy by `export` and `import` refused the named model's callers, and gave the old model's searches wrong hits.

**Cause.** An export did not note the model, and an import could not name one.

**Fix.** An export with vectors notes it. An import writes under that name, and first gives it to a tenant that has never had a vector, as `--model` now does too. A file that mixes models is refused.

**Test.** `test_an_export_carries_the_models_name_to_a_tenant_with_no_vectors_and_no_other`

**Cost.** One more field in each line of such an export, which an earlier release's import refuses.
