# A table that takes another's name leaves a silent gap in the feed

**How it shows.** A consumer has read a table's feed up to `seq` 10. Another table then takes the name, and has 15 rows. On a new connection, the consumer asks for what follows 10, and gets five changes and no error.
It lacks ten rows, and keeps ten that are gone. P30 forbids a silent gap. It is the same after DROP TABLE and CREATE TABLE, after a copy is renamed into the place,
after the table is renamed away and another made, and after DROP SCHEMA. While no table has the name, the consumer gets `42P01`. A renamed table keeps its feed, so a rename alone loses nothing.

**Cause.** A feed belongs to a table, but `tidemark.changes` is given a name and a number, and neither says which table the number came from.
[TRUNCATE and rewrites](feed_restarts_silently.md) keep the table, so there the numbers go on.

**With only a number, no fix keeps both P29 and P30.** By P29 the new table's changes are 1 to 15. Take a second consumer, which began at 0 after the replacement and has read ten of them. It sends the same text as the first:
`tidemark.changes('t', 'A', 10, 100)`. Either may have just connected, with the same role, so the store cannot tell them apart. The second must get 11 to 15, which are kept. So the first gets them too, and no error.
The script has both kinds of consumer. A cure must give up P29, or make callers send something more than the interface has.

A second reader checked this, and looked for a way round. The two consumers differ only in their pasts, so the store would have to know those:

- **By connection.** That [was built](connection_misses_replaced_table.md), and closes the gap for a consumer that keeps its connection. What remains is a consumer whose connection has not read that feed of the earlier table,
  or has forgotten it, or has since read the new one for somebody else. That is the case of the proof. The refusal comes once, so a consumer that then sends its old `seq` again has the gap too.
- **By what has been shown.** The store could refuse 10 until somebody has been shown the new table's change 10. That fails as soon as the second consumer exists. Each read would also have to be recorded at every copy, even one that is cut off.
- **By time.** Refusing the earlier table's numbers for a while refuses the second consumer too, and the first may come back later still.

**Other cures that were weighed, and not built.**

- **Refusing a number beyond the feed's end.** That misses the script's case, and every consumer that asks after the new feed has passed its number. Even the owner's nodes answer a read from a prefix, so it would refuse a consumer
  that has moved to a node which is a little behind, unless each such read waited for the present. And it would mislead one that searches for a feed's end, to which `55T04` says "look higher".
- **Numbering by name**, so that a table starts above all that its name has had, and 0 stands for its start. This would close the gap, at the price of P29, as [after a lost port](lost_port_raises_numbers.md).
  Every name that was ever used would need a catalog entry for good. The site that runs the DROP does not know how long the other sites' feeds are, so the numbers would have to jump.
  Every table that is dropped and made again would then start far above 1, and a rename would change the numbers under that table's own consumers. It is the cure to build if P29 may give way.

**Fix.** Callers send something more: [a cursor](../feed-cursors.md). A table that has taken another's name refuses every bare `seq` but 0.

**Test.** `tests/defects/sql/replaced_table_leaves_gap_in_feed.py`, and `a_table_that_takes_a_name_refuses_the_places_of_the_one_before` in `crates/tidemark/tests/sessions/feed.rs`.

**Cost.** The second consumer must use cursors too. The catalog keeps an entry for each name that a table has left.
