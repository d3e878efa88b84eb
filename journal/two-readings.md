# Input with two readings

## The problem

`expire` and `import` destroy data, and testers showed seven inputs for which they picked one of two readings without a word.
The rule now is that such input is refused before anything changes. Both commands therefore look at all of their input first.

## Times in ranges

| Way | Against it |
| --- | --- |
| The client always sends six digits of a second | Stored values have none, other clients send three, and a space or an offset still sorts wrongly. Equality with stored values would break |
| Only `expire` compares them as times | Searches and scans stay wrong |
| The index keeps each time in UTC | A program that stores local times and asks for a day would get other records than before |
| **The index keeps the clock's reading and the time in UTC, and the bound's zone chooses** | Two values for each time |

The stored `meta` is untouched. Trailing zeros are cut off, so a date equals its midnight, and a year or a month still works as a bound.

## What `expire` doubts

Only matching records can be lost, so only they are judged, and the scan stays filtered. Leaving out the doubtful ones and deleting
the rest was weighed. But one record that matches by accident shows that the filter is not what its author thinks, and a nightly job
would then keep other records for ever with no error. A mistyped *value* in a negation cannot be told from one that no record has today.
The command's sample and question are the only guard against that.

## Stray quotes

Each rule by the shape of ids erred on both sides, and each fix for one side opened the other. Refusing every quoted line with enough
commas would need the option for most files of letters, and an option that is always given guards nothing. So one kind of line passes:
words with a space after every comma, in a cell whose lines are no valid table. That file has only one valid reading.

## Reading a file twice

Sorting on disk would put personal data into temporary files, and holding all parsed rows would take several times the file's size.
The first reading keeps only a count for each id, so the second holds a row back only while its id has more to come.
An import of 50,000 tickets into one node took 13.9 and 13.8 s, where the earlier command took 8.8 and 9.1 s, in turn on a busy machine.

A bad row can be corrected and imported again, but a redaction cannot be made once a later text is stored. So the first reading also notes
the bad rows that redact, and their ids' later texts wait.

## Fields that a row leaves out

An absent field means "unchanged" in a change feed, and "none" in a sparse export.

| Way | Against it |
| --- | --- |
| Refuse every file with an absent field | A first import of a sparse file harms nothing, and a column that no option names would still be wiped |
| Read each record, and refuse the row if it would lose a field | A call for each row, which the `write` role may not make |
| Send a patch, and a whole write if that gets `unknown` | A patch is no sign of life, so a late deletion would beat a newer row |
| **Send a patch with `upsert`, and name the absent fields in a remark** | A sparse export keeps a value that its source has removed, until `--replace` is given |
