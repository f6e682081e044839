# After a restore, a primary key could repeat across owners

**How it showed.** On a restored cluster, `setval` or RESTART moved back the sequence on which a table's ids rest, until the site
had first drawn from it. The old cluster refused that with `0A000`. The next row of another owner got an id that was in use.

**Cause.** A restore keeps each site's counter in the sequence's entry, and the guard of
[primary_key_repeats_across_owners](primary_key_repeats_across_owners.md) looked only at the site's own counter, which is empty
then.

**Fix.** `drawing::counter` falls back on the restored counter, so all that ask for it see the same.

**Test.** `a_restored_sequence_cannot_be_set_back_under_the_ids_that_rest_on_it` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** None known.
