# Decoded answers

`getTransaction` said `success` without payer, payee, amount or memo, so a merchant could not check a customer's transaction ID.

| Option | Verdict |
|---|---|
| Add the content to every confirmation | Rejected. A submitter has the bytes, and each confirmation would grow by them and an event proof |
| Read the signer's history at that position | Rejected. The caller does not know the signer, and a transaction without an account is in no history |
| A result type of its own for `getTransaction`, with the bytes and one charges topic | **Chosen.** Submission results keep their type and size |
| Add the charges topics to a full block | Written, then removed: `contents` already has all events, and the client already verified their root |

Rust keeps `get_transaction` and adds `get_transaction_details`. Python returns a subclass of `Confirmation` that equals it, because programs compare a lookup with the result of their submission.

## Memos in CSV

Prefixing only `=`, `+`, `-` and `@` misses a leading space and turns `007` into a number, so every memo that does not start with a letter gets an apostrophe. A program that splits at semicolons does not honour a quote
in the middle of its cell, so semicolons and line breaks are escaped. That loses bytes, hence `memo_hex`. Memos such as `TRUE` or `May 5` [get one too](bug-csv-memo-converted.md).

## Times

Medians in ms, one validator and the client on ten cores of a shared machine, with data in memory. Rust was timed only through the command line and Python.

| | 100 entries | 100,000 |
|---|---|---|
| Whole history: Python; `--csv` | 2.8; 16 | 1,280; 1,280 |
| One transaction: HTTP; Python; command line | 0.6; 0.4; 11 | 0.5; 0.4; 11 |
| A full block, of 100 or 8,000: HTTP with and without decoding; Python; command line | 1.4, 0.8; 1.1; 14 | 38, 6; 51; 205 |

The export was the longest wait. Its largest function was the bech32 encoding of addresses, at 15%, and the node was idle while the client formatted. Writing each page on another thread
during the next read gave, in five alternating runs to a file, 671-766 ms (median 744) against 924-1,123 (1,059), with identical output.
