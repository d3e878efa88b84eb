# Accents and stems

**Problem.** Snowball's endings have accents, so a word that is typed without them gets another stem. Of the 30,000 most
frequent words, that was so for 12% in Polish, 8% in Czech and Turkish, 3% in Portuguese and Spanish, and 1% in French.

**Method.** The words are those of [wordfreq](https://pypi.org/project/wordfreq/) by Robyn Speer, and for Irish those of
Snowball's test data. Two words are forms of one if Snowball gives them one stem.
Snowball itself keeps some common forms apart, such as `disponível` and `disponíveis`.
That is unchanged, and the tests use forms that it joins.

| Option | Result |
| --- | --- |
| Drop the accents first | Every word finds itself, but only 73% of the pairs of forms still meet in Czech, and 90% in Spanish. |
| Drop them, try each accented ending, and keep the shortest stem | 94 to 99.5% meet, and 81% in Turkish. But `dernier` no longer finds `dernières`. |
| Index every such stem, and ask for the shortest | 96 to 99.9% meet. But the misses are frequent words that used to work: `servicio` no longer finds `servicios`, nor `contrat` `contrats`. |
| Index every such stem, and ask for the stem of the word as it is typed | Chosen. |

**Decision.** The stems of a text's word depend on its letters alone, plus the stem of its own spelling. A query always
asks for one of the former, so a word finds itself whatever the accents, even if its ending is in no table.

- `ENDINGS` has, for each word whose stem was not yet among them, the shortest ending that gives it, if a few words share that.
- `IMPLIED` has the endings whose accents, if they are added to a query, gain forms for at least a hundred times as many words as they cost.
  Romanian's `-ație` and its forms were added, since a test needed them.
  With it, an accented word that is typed without accents finds 93% of its other forms in Polish (60% before), 98% in Czech (80%),
  90% in Portuguese (80%), 79% in Spanish (72%) and 62% in Italian (60%). The rest are mostly other words too, as `parlo` and `parlò` are.
- Turkish endings depend on the harmony of vowels, and folding has already made one letter of its two i. So whole words are tried with each
  kind of vowel, and a query asks for the shortest stem if its own still has the plural's ending.
- Serbian has other endings for a word with any accent, so each word is also tried with one.

## Up to three stems

**Problem.** A guessed ending need not give a word, so [unrelated words met](bugs/guessed_accents_add_false_hits.md), and a list of exceptions
could not keep up. The guesses were needed only because a query could ask for one term a word.

**Decision.** In a text and in a query alike, a word has the stems of three spellings: as typed, without accents, and with its `IMPLIED`
ending. Two words meet if they share one. Only Turkish [keeps its endings](#turkish-and-serbian), as `GUESSED`.

These are the 20,000 most frequent words of wordfreq, before and after. A pair meets by a guess if its words share no stem as typed or without
accents. What is left of those comes from `IMPLIED`. The percentages are of the pairs that Snowball gives one stem.

| | Spanish | Italian | Polish | French | Portuguese | Czech | Hungarian |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pairs that meet by a guess | 2,239, 378 | 1,285, 0 | 1,417, 488 | 314, 16 | 351, 34 | 768, 230 | 6,553, 76 |
| Forms found, with accents on both sides, % | 100, 100 | 100, 100 | 99.9, 100 | 100, 100 | 100, 100 | 99.9, 100 | 99.9, 100 |
| With none in the text, % | 100, 96.1 | 100, 98.5 | 99.9, 96.6 | 100, 99.7 | 100, 98.3 | 99.8, 98.6 | 99.8, 95.9 |
| With none on either side, % | 96.1, 92.3 | 98.6, 97.1 | 96.7, 93.8 | 99.7, 99.3 | 98.3, 96.6 | 98.5, 97.2 | 96.0, 92.3 |

So text without accents loses up to 4% of its other forms, and French `ami` no longer finds `amis`, which Snowball keeps apart.

| How a word's stems score | Result |
| --- | --- |
| As separate terms | The word counts twice against the query's others, and `match: all` demands both. Not built. |
| Each with a share of the weight | Another form counts half. Not built. |
| Their postings are merged into one term's | It needs room for each such word in each run, and again for each hit of a merge. Not built. |
| By the best stem, with the rarity of the commonest | Chosen. The sum over all stems still bounds a score, so pruning is unchanged, and only documents that pass it are corrected. |

Words of a query that share a stem are one word, as they were.

**Cost.** In process, on 30,000 chunks of 50 words drawn by frequency, in µs of CPU. Old and new ran side by side on a crowded machine, and these
are the ranges of three runs. Searches gained since a query's stems take less Python.

| Before; after | English | Spanish | Polish |
| --- | --- | --- | --- |
| Indexing a chunk | 69 to 72; 71 to 76 | 365 to 389; 277 to 287 | 434 to 467; 341 to 371 |
| A search of 3 words | 58 to 70; 42 to 59 | 75 to 87; 63 to 75 | 97 to 137; 79 to 132 |
| A search of 60 words | 437 to 485; 194 to 213 | 663 to 835; 480 to 552 | 796 to 906; 650 to 797 |

## Turkish and Serbian

Both had kept their guesses unmeasured. These are the same 20,000 words. The percentages are of the pairs that Snowball gives one stem, and
some pairs that meet only by a guess are true forms too.

| | Pairs that meet by a guess | Found with accents on both sides, % | With none in the text, % | With none on either side, % |
| --- | --- | --- | --- | --- |
| Serbian, with guesses | 430 | 100 | 100 | 99.9 |
| Serbian, with none (chosen) | 0 | 100 | 99.9 | 99.8 |
| Turkish, with guesses (chosen) | 3,032 | 92.1 | 91.9 | 85.8 |
| With none | 0 | 83.4 | 76.1 | 70.7 |
| With one more spelling, in which every `i` is dotless | 3,432 | 99.9 | 91.5 | 85.3 |
| With one more, in which those after a back vowel are | 1,932 | 98.6 | 90.2 | 83.7 |
| With none, if folding kept the dotless `ı` | 0 | 100 | 82.5 | 70.7 |

Serbian's guesses gained a tenth of a percent and made `pošta` find `postaju`, so they are gone. In Turkish every option without false
hits loses more true pairs than that: 8,000 or more of 85,516, in text without accents. The two with one more spelling find more forms, but
they make `para` find `parti` again.
