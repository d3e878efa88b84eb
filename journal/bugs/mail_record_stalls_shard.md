# Reading base64 mail stalled a shard, and still missed some

**Found by** a tester (a model), with the script `mail_record_stalls_shard`, and `mention_in_outlook_mail_missed`. Both came
with [a fix](mention_in_base64_mail_missed.md).

**How it showed.** One record of 4 MiB held other tenants' writes for two minutes. A body was not read after long or many
headers, or in a forwarded mail.

**Cause.** One pattern tried to match a mail's headers up to its body, and backtracked. The chunks were joined for it, which
bypassed the limits that hold between chunks.

**Fix.** No header is parsed. Once a record has said `base64`, every run of such lines is decoded, a chunk at a time with
some overlap. No pattern backtracks, and a library call decodes quoted-printable. The longest wait in the script is now 2 s.

The next tester found that the overlap was always joined with a line end, which broke mail that a writer cuts inside a line
(`base64_cut_by_chunks_missed`). Both ways of joining are now read.

**Test.** tests/base/test_mail.py.

**Cost.** A line that only looks like base64 is decoded too.
