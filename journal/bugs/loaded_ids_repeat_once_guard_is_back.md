# Loaded ids repeated once the guard was back

**How it showed.** In a table whose owner is outside its key: `accepts_ids` on, load, `accepts_ids` off. The next INSERT got the id of another port's row, with no error.

**Cause.** Neither the load nor the ALTER looked at the sequence. PostgreSQL shows a forgotten `setval` by `23505`, but no site here sees all keys.

**Fix.** Turning the option off proves that no row has an id that may yet be drawn, by the validation that proves a new CHECK at every owner. That covers COPY and INSERT too.
It also ends the nodes' stocks, whose values lie below the counter. `load` moves the sequence itself, so an operator who never turns the option off is safe as well.

Having the ALTER move the sequence was rejected: an owner's verdict is yes or no, and would have needed a new stored field for its highest id.
Refusing each such id as it is written would have broken the usual order, which is to load first and call `setval` afterwards.

**Test.** `a_table_stops_accepting_ids_only_once_its_sequence_is_past_those_of_every_site` and `no_stock_repeats_an_id_that_was_given_while_the_table_accepted_ids` in
`crates/tidemark/tests/sessions/sequences.rs`, and `no_insert_repeats_an_id_that_was_loaded_at_another_site` in `load.rs`.

**Cost.** The ALTER needs every owner, and reads every row. It knows only its own site's counter, so ids that other sites have rightly drawn need a `setval` too, and inserts that run beside it may fail it or be refused.
A restore, and `retire --backup`, skip the proof, since a backup's ids were drawn.

**What it does not cover.** While the option is on, an id that COPY or INSERT gives is on the operator's word, as is that the ids of a file differ.
