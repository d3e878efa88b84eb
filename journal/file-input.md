# Reading users' files

An erasure cannot be undone, and a person who is skipped gets no second chance to be noticed. Lists come from spreadsheets,
which change separators, add titles and rewrite anything that looks like a number. Tickets have the mirror problem: a
subject that is misread on import puts the record beyond that person's erasure.

## Finding the table

`csv.Sniffer` (not tried) guesses the separator from the data, and a one-column list of `Doe, Jo` or a title with a comma gives it
nothing sound to go on. We know the heading that we need, so the header is the first row that has it, and the separator
is the one that makes it so. With no such row the command stops and lists the headings that it saw. Decoding is one call:
UTF-8, or what `--encoding` says.

The importer's default column is `subjects`, not `subject`. In a helpdesk export `Subject` is the ticket's title, and taking
it would import every ticket without error and attach it to nobody.

## Doubts that only the cluster can settle

Text above the header is usually a title, but sorting a sheet with its header selected puts people there. Spaces around
an id are usually noise, but ids are compared byte for byte. A quoted cell of several lines is usually a note, but two stray
quotes make a valid cell of the rows between them. Refusing all three would turn away ordinary files, and accepting them
would skip people. So the other reading is looked up with the preview call, and the file is refused only if that reading
names someone too.

## Ids that match nothing

The API blocks them, since data may be on its way. For a typed or listed id, that default is wrong twice over: the real
person stays, and whoever gets that id later is blocked for ever. A warning does not help a script. So `--yes` stops,
with nothing erased, unless `--allow-unmatched` is given, and even then a cell that looks like two ids, a remark or a
reformatted number stops it.

## Trial with re-saved files

Four samples were rewritten in 180 ways, as spreadsheets, Windows and people save and type them, and put through the readers.

| Sample | Variants | As the clean file | The rest |
| --- | --- | --- | --- |
| list of addresses | 52 | 49 | 3 stopped with the cause |
| list of numeric ids, one column | 32 | 18 | 13 stopped with the line or the cause; 1 below |
| tickets, CSV | 53 | 39 | 4 stopped; 10 had other text or no rows, and were read as written |
| tickets, JSON Lines | 43 | 25 | 5 stopped; 13 had other text or no rows, and were read as written |

It found two faults, both fixed. A failure to *print* non-ASCII text was reported as the file's encoding being wrong. A
JSON array was refused with a parser's words, where it now names the command that converts it.

Two cases cannot be seen in a file. In a one-column list, a cell that was emptied is a blank row. And `00123` saved as
`123` is caught only because it matches nothing; if both people exist, the wrong one is previewed.

## Damaged ids

A trial on a real mailing list imported `8052.0`, `NULL` and `undefined` as people with exit code 0, and a later erasure of
`8052` left a ticket. The importer knew only the upper-case exponent form, and the erasure list had a second, different
set of rules, which even had a test that `NULL` is an id. `importing/ids.py` is now the only set.

- **Repairing** (`8052.0` to `8052`) was rejected. It is right for that form alone: an exponent form has lost digits, and a
  column that went through floats has also lost its leading zeros, so the one visible symptom should stop the whole column
  from being believed.
- **Asking the cluster,** as the erasure list does for other doubts, was rejected for these. If an earlier import stored a
  thousand tickets under `NULL`, the cluster knows that id, and erasing it takes a thousand strangers' tickets.
- **Long numbers that end in zeros** (a spreadsheet keeps 15 digits) are not flagged. One in a thousand true 18-digit ids
  ends so, which would put false bad rows in every large file.

A value is "several people" in every format now. Before, only a CSV cell was, so a mail header in JSON Lines became one
person. The price is that `"Doe, Jo"` in JSON needs `--subject-separator ''`.

## A mistyped field

In JSON Lines a field may be absent from most lines, so a mistyped one was noticed only at the end of the file, after every
ticket had been stored without those people. The reader now looks ahead until it has seen each field once, which is
usually the first line. A file is rewound; a pipe is held in memory, since a spool file would be a copy that no erasure
reaches. A whole first pass was the other choice, and would double the reading time of every import to catch only faults
(a stray quote) that store no wrong ticket.

Of 111 ways of saving three sample files, none was silently misread; 14 were refused with a message.

## What exports do to ids, text and types

Twenty public reports and files were tried on a real cluster, and seven of their faults were the importer's or the index's.

**Lists.** PostgreSQL's `{4417,4423}` gave the people `{4417` and `4423}`, so an erased person came back. Refusing every id with
a bracket would have ended the leak and left such users with no way in. So a flat list in braces or brackets is parsed when the user
says that commas part people, and every other mark makes a bad row. The first parser took `[object Object]`, numpy's `[17 23]` and
Java's `{id=17}` for lists of one person, so an element without quotes may hold no space and no `=`. `{6F96…}` is a Windows id or a
PostgreSQL list of one; letter case tells them apart. A person called `0` is what a look-up writes for nobody, and is also a real first
id, so it is accepted.

**Escapes** are read in the index, not in the importer, so that every client gains and stored data needs no new import. A backslash
cannot be decided: guessing COPY's format from a file turns `C:\new` into a line break and loses a word. Indexing both readings loses
none, and costs a few junk words (`ew`). Raw mail's `=XX` was first read everywhere, which gave `id=1234` the word `34`; now only
the bytes of a letter are. A text with an escape is split twice, which takes about 0.1 to 0.3 ms a kilobyte and is counted in a
write's effort. `--format copy` is for those who want the stored text exact.

**HTML** is converted by the importer, since tags also fill chunks and embeddings. Only a text that begins and ends with tags is, because
a ticket may quote markup. The parser is Lexbor's (selectolax), which follows HTML5 and has no limit on depth; 20,000 open tags
take it 0.4 s, and more are refused.

**Numbers in CSV.** Letting a range of numbers match the text `"40"` would have mended stored data too, but would widen every filter
and break the rule that values compare as JSON. Typing each value alone would give a column of postcodes two types. So a column is
typed by its first rows, and the command line's `--meta n=40` matches either type. The cost is that a program which filters such a column by
text must change, or the import must name it with `--text-meta-column`.

**A stranger's ticket.** Reading each stored record before its row is written would need a token that may read, and would race with other writers. The
primary has the old record in hand anyway, so the row carries `if_related`. The same text under a new person passes, since
that is a change of requester or of column. A dry run sends its rows with a version that no record has, and so gets the same verdicts.

These checks doubled the time to read a row of 500 bytes, from 25 to 53 us, of which the search for base64 was later made cheaper.

## Rows as events

Batches overtake each other, so one id was allowed only once in a file. With revisions the order no longer matters, and repeats are allowed.
That met the guard for strangers: a later row with a new requester could land first, and its own earlier row was then refused. Exempting repeated ids
would let them overwrite a stranger, so each such row carries the people of the earlier ones. The columns `revision` and `deleted` are used by default,
since an export's deleted tickets would otherwise be served, unless another option names them.

## Every kind of id that counts as damaged

| Damage | Examples |
| --- | --- |
| Read as a number or a date | `8052.0`, `8.052`, `8,052` (even if a comma parts people), `1.23457E+11`, `3-Mar`, digits grouped by no-break spaces |
| A missing value | `NULL`, `None`, `undefined`, `unknown`, `NaN`, `N/A`, `\N`, `-`, `-1`, `false`, `anonymous`, `(blank)`, a UUID of zeros |
| A value that a program has lost | `[object Object]`, `System.Object[]`, `Array`, `ARRAY(0x55d0c8)`, `2147483647`, `{{user.id}}`, `ada@exam...`, `a***@example.com` |
| An export's brackets, quotes or escapes | `{4417`, `(4417)`, `"ada"`, `b'ada'`, `ObjectId("5f43")`, `CORP\\ada`. A Windows GUID in capitals may keep its braces |
| A spreadsheet's error, or its mark for text | `#N/A`, `#REF!`, `'8052`, `'+15550142`, `="8052"` |
| A link's or a mail program's marks | `mailto:ada@example.com`, `'ada@example.com'` |
| A letter lost in a change of encoding | `renÃ©e`, `groÃŸ`, any id with U+FFFD |

A spreadsheet also rounds a number to 15 digits. The import stops with 2 if its people's longer ids all end in zeros, once six such
zeros are seen. Fewer of them, and lost leading zeros, cannot be told from the file.
