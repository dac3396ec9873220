# A spreadsheet converted a CSV memo such as `TRUE` or `May 5`

**Found by:** A model developer, who noted it in [decoded-answers.md](decoded-answers.md) without running a spreadsheet.

**Symptom:** Gnumeric 1.12.55 imported the memos `TRUE` and `false` as Booleans, and `May 5`, `may 2027` and `Jan 5 2027 3:00 PM` as dates. It kept `'May 5` as the text `May 5`.

**Cause:** Only a memo that does not start with a letter got an apostrophe.

**Fix:** So does a Boolean, and a memo with a digit whose words are all English names of months or weekdays, or the suffixes of a day or a time.

**Limit:** A spreadsheet in another language has other such words, like `WAHR` or `Mai 5`. Only an apostrophe before every memo covers them all, and that would break each program that compares
the column with a reference such as `invoice-42`. No other spreadsheet was run.

**Test:** `memo_that_starts_with_a_letter_gets_an_apostrophe_only_if_it_is_a_boolean_or_a_date`.

**Cost:** The cells of those memos change. A program that removes one leading apostrophe, or reads `memo_hex`, sees no difference.

## No rule without a list of languages keeps released programs working

Gnumeric 1.12.55 with the locale `de_DE` was given these cells:

| Cell | Imported as |
|---|---|
| `WAHR`, also in CSV quotes | A Boolean |
| `Mai 5`, `okt-27`, and `Okt 2027`, also in CSV quotes or with a trailing space | A date |
| `'WAHR`, `'Okt 2027`, `Miete`, `invoice-42` | Text |

So quoting is no fix: the cell's value has to change. A rule that knows no words can see only the shape of a memo. `WAHR` has the shape of `Miete`, and `okt-27` that of `inv-27`, so it must prefix every single word and every word with
a number. Those are the usual payment references. The released manual gives an apostrophe only to a memo that does not start with a letter, so a program that looks for its reference in that column would find no payment, and get no error.
That is a worse wrong answer than a converted cell, beside which `memo_hex` has the bytes. The prefix for every memo was therefore not adopted. It would be the right rule for a new format.

## A new column

Every memo now gets the apostrophe, in a column that is named `memo_cell`. A program that reads `memo` by name fails instead of missing its reference, and the lists of English words are gone.
The test is `every_memo_gets_an_apostrophe`. No spreadsheet was run again: the table above has the prefixed cells.
