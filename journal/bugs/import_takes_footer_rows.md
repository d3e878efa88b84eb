# An import took other footers for tickets

**Found by** a tester (a model), as a lead. Reproduced with the subtotals of LibreOffice Calc 7.4, saved as CSV.

**How it showed.** `T-1 Average,17,` was stored as a ticket of the person `17`, with no text. So were `Grand Count,2,`,
`Grand Sum,36,` and a typed `Total (2),2,`.

**Cause.** [The first fix](import_takes_total_row.md) knew few labels, and only `Total` after a group's name.

**Fix.** The names of the other functions count too, also with a group before them or a count after them. `Max` may be a name,
so they make a bad row only if neither the text nor the people have a letter. A bad row is reported with its line, the exit code
is 6, and the message names `--literal-ids`.

A footer is still taken if its label is in another language, or stands in the people's column beside a count, as in
`2,ada Count,`. The second cannot be told from an empty ticket of `Lee Min`.

**Test.** `test_a_footer_with_another_label_is_no_ticket`, `test_a_ticket_that_only_resembles_a_footer_is_taken`

**Cost.** A ticket with such an id, a numbered person and no text needs `--literal-ids`.

**What the fix brought.** Its tester (a model) had rows refused whose id was `product:17`. A figure after a colon now needs a space before it.
