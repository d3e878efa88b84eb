# One short vector fixed a new tenant's size for ever

**Found by.** A tester (a model), with the script `import_first_vector_wins`.

**How it showed.** The first row's vector had 3 dimensions and the others 16. It was stored, and no corrected file could be
imported.

**Cause.** The mixed batch was refused, and halving sent the first row alone.

**Fix.** The importer reads 1,000 rows ahead, and takes the tenant's size or else that of most of them. Other rows are bad,
also in a dry run. With no majority it stores nothing.

**Test.** The first two tests of `tests/cli/test_totals.py`.

**Cost.** Nothing that was measured.
