# A restart ended a TypeScript replay of retired blocks

**Found by:** A model tester of the record of requests.

**Symptom:** A stream below its checkpoint threw `UnprovableBlockError` 1.2 s after its only endpoint was killed, although that returned after 2 s.

**Cause:** Every failure of `getBlockProof` became that error, which a stream takes for a height that the endpoint lacks.

**Fix:** A failed connection, a timeout and an error with the hint `later` keep their class, so the stream retries them for `streamTimeoutMs`.

**Test:** "of retired blocks outlasts a passing failure of their block proofs" in `typescript/test/unit/reads.test.js`.

## A deep book

The same tester saw a restart end `subscribeBook`. A book with over 1,000 levels on a side reads a new snapshot when under 500 are left, and that read had only the three rounds of any other.
`readSnapshot` now retries for `streamTimeoutMs`. The test is "of a book retries a snapshot until streamTimeoutMs".
