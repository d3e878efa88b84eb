# Deleted tickets were imported as living ones

**Found by** a tester (a model), with the script `deleted_ticket_is_imported`.

**How it showed.** Rows with Zendesk's `"status": "deleted"` or Fivetran's `_fivetran_deleted` were stored, with exit 0.

**Cause.** The import suspected only other spellings of `deleted`, and no option could name a value.

**Fix.** `importing/deletions.py` looks at every column that is not read, at any depth, and at the values of `meta`. The forms
of known programs delete if they are on the ticket's own object. Any other sign makes a bad row, which names the option to pass.
`deleted_at` is among the latter, since a source may keep it after it has restored the ticket.

**Tests.** `test_the_deletions_of_common_exports_need_no_option` and `test_any_other_sign_of_a_deletion_makes_a_bad_row_whose_advice_works`.

**Cost.** Each unread cell is looked at, and a column such as `deleted_comments` needs `--ignore-column`.
