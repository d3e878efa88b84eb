# Previews missed addresses in more kinds of raw mail

**Found by** a tester (a model), with the script `mention_in_more_raw_mail_missed`.

**How it showed.** Neither a preview nor `remains` listed a ticket whose mail was in base64, had a soft break inside `%40`,
was quoted in JSON, or was cut by the import inside the `=A2` before an address.

**Cause.** The cheap count that decides whether a text is parsed looked at the text as it stood, and the parser at its
readings, so the two disagreed. Base64 was not read at all.

**Fix.** `base/mail.py` decodes mail, and the count uses it too. The fix [was itself mended](mail_record_stalls_shard.md). It read a record with a base64 body with its chunks joined.
The import keeps an escape whole. The script's Chinese case now finds no cut to set up, and cannot judge.

**Test.** tests/base/test_mail.py, which moves the address past every line's and chunk's end.

**Cost.** A text that looks like mail is decoded several times as it is stored.
