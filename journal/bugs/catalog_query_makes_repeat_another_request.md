# A catalog query made a repeat another request

**How it showed.** A request under an id had a catalog query, then BEGIN and a write. One attempt waited at a Flush before the BEGIN, and the other did not. The repeat got `55T06` (P74).
So did a request with a catalog query that was sent again as a block, as the hint of `40003` advises, or without its BEGIN. Nothing took effect twice under the id, but a client might have booked again under another.

**Cause.** A catalog query is left out of a block's fingerprint, [since drivers send those unasked](drivers_own_query_takes_request_id.md). One that runs before any BEGIN counts. So the two attempts counted different calls.

**Fix.** If it has left such a query out, the id also has the fingerprint of all its calls. A repeat may match either.

**Test.** `tests/defects/sessions/catalog_query_makes_repeat_another_request.py`.

**Cost.** A block with a catalog query hashes its calls once more. Its id and record have a new field, of 17 bytes a call. A record of an earlier build lacks that, so such a repeat of it can still get `55T06` in the day after an upgrade.

**Found in review.** At first this [did not hold for a block with a ROLLBACK TO](rollback_is_misplaced_by_lookup.md).
