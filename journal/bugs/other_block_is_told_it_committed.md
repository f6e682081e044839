# Another block under a used id was told that it had committed

**How it showed.** A second booking reused an id, began with the same SELECT, and got `55T05` "has already committed". It was never made.

**Cause.** A block gets `55T05` at its first query, when only the start of it can be compared. The message claimed more.

**Fix.** Only a request that has asked to commit, and matches in every statement, hears that. Any other hears that the id has been used by a transaction that began like it, and how to have the two compared.

**Test.** `a_block_hears_that_it_has_committed_only_once_it_has_shown_every_statement` in `crates/tidemark/tests/sessions/poolers.rs`.

**Cost.** None. The code and the detail are the same, so a program that reuses ids and reads only the code is still misled. Letting the block run on to its COMMIT would show a true repeat its own rows.

**Why no more can be done.** Up to its first query, such a block is the same bytes as a true repeat, which P74 promises `55T05` there, with only the position in the detail. No node can answer the two differently.
To go on until they differ, it would have to give the first attempt's answers, and [no id can keep all of those](repeat_gets_no_answer.md).
