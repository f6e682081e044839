# A repeated read understated its lag

**How it showed.** The repeat of a read from a stalled copy gave the same old rows, with `lag_ms` near 0 and no WARNING.

**Cause.** The record kept the position and not the lag, so the repeat showed the lag of the leader's look-up.

**Fix.** The record keeps the lag, and the repeat's `lag_ms` and WARNING go by it.

**Test.** `a_repeated_read_has_its_first_lag_and_warning` in `crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** New optional fields in the record, the request and the report.
