# A spreadsheet converted a CSV memo such as `TRUE` or `May 5`

**Found by:** A model developer, who noted it in [decoded-answers.md](decoded-answers.md) without running a spreadsheet.

**Symptom:** Gnumeric 1.12.55 imported the memos `TRUE` and `false` as Booleans, and `May 5`, `may 2027` and `Jan 5 2027 3:00 PM` as dates. It kept `'May 5` as the text `May 5`.

**Cause:** Only a memo that does not start with a letter got an apostrophe.

**Fix:** So does a Boolean, and a memo with a digit whose words are all English names of months or weekdays, or the suffixes of a day or a time.

**Limit:** A spreadsheet in another language has other such words, like `WAHR` or `Mai 5`. Only an apostrophe before every memo covers them all, and that would break each program that compares
the column with a reference such as `invoice-42`. No other spreadsheet was run.

**Test:** `memo_that_starts_with_a_letter_gets_an_apostrophe_only_if_it_is_a_boolean_or_a_date`.

**Cost:** The cells of those memos change. A program that removes one leading apostrophe, or reads `memo_hex`, sees no difference.
