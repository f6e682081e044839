# After a migration, a repeat and another request were taken for each other

**How it showed.** asyncpg repeated a call after its column had gone from `integer` to `numeric`, and got `55T06`. After a rename, the same
statement with *other* parameters or COPY data under a used id got `55T05`, and a true repeat got `55T05` instead of the first answer (P74, P75).

**Cause.** An id's record had digests of the values and of their bytes, and asyncpg encodes a value by the type that it is told. A statement
that failed at Parse or at the start of COPY had sent no values, so [the first fix](repeat_after_migration_is_refused.md) went by its text alone.

**Fix.** The record keeps the parameter types of its different statements. One that fails at Parse, Bind or the start of COPY under a used id is given
those types and the first answer's columns, as if it had been prepared before the migration (`session/repeats.rs`). It then sends its values, and is judged
like any other call. If the types differ from the first attempt's, values are also compared in one plain form: numbers by their digits, dates and
timestamps by their time, and `uuid`, `json` and the like by their text.

**Tests.** `repeat_is_misjudged_after_migration.py` and `repeat_across_types.py` in `tests/defects/sessions`, and the check `repeat_after_migration`. In
`crates/tidemark/tests/sessions/request_ids.rs`: `a_pipeline_is_repeated_although_a_later_statement_of_it_no_longer_compiles`, and
`a_repeat_is_recognised_after_a_migration`, which now demands the first answer where it took `55T05`.

**Cost.** A record grows by a few bytes for each statement and parameter, and by 17 for each call if any has a value that is not in the plain form. The leader has a new kind of answer.

**What it does not cover.** A driver that sends another *value* under the new type, as when it rounds 16777217 to a `real`, gets `55T06`:
the node cannot tell that from other parameters. A repeat that was described with new columns before its SET [gets `55T05`](repeat_gets_no_answer.md) with the position.

**Found in review.** The digits of a float were those that SQL shows, so 2500000 as a `real` (`2.5e+06`) was another request. So was the float 0.1 as the `numeric` of 55 digits that it is.
Both now have one form, and are cases of `repeat_across_types.py`. A long form is kept as its digest, since a float may have over 300 digits, and a `numeric` is compared only to the places that it has.
`the_plain_form_of_a_float_is_short_and_is_that_of_its_exact_digits` in `executor/src/request_id.rs` tests the length and the comparison. `a_tiny_numeric_is_compared_with_a_float_in_less_time_than_writing_that_out_takes` bounds its time.
