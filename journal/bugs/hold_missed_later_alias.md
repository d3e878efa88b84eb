# A request by a held address erased her

**Found by** a tester (a model), who placed the hold before loading the aliases.

**How it showed.** The command said "Later ones are kept", and her later record was erased. A hold on her user id likewise did not keep what was filed under her alias.

**Cause.** A hold looked for an alias' owners once, and never went from a subject to her aliases.

**Fix.** A hold's targets include its ids' digests as aliases. Before a primary stores aliases, it makes their owner a target of each hold that has one of them, and them targets
of each hold that has her. A hold looks for both again after every primary knows of it, so one of the two sees the other. Nobody is held for only sharing another alias with her.

**Tests.** In `test_held_aliases.py`.

**Cost.** A hold on subjects has twice the targets. Setting a held person's aliases waits for the log and for her tenant's primaries. It needs version 8.
