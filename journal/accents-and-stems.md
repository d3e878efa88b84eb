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
