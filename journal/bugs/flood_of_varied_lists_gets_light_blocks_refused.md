# A flood of lists of many lengths had light blocks refused

**Found by** an independent test of overload.

**How it showed.** Beside INSERTs with lists of 300 lengths, blocks of one row waited or got `53T01`, and the flood was hardly held back.

**Cause.** The door made a kind of each length. Each asked less than the blocks did, and each kept its least number of places.

**Fix.** For the door, statements are alike if they use the same set of words and operators (`session/src/door/wording.rs`). Numbers, strings, `NULL`, `DEFAULT` and truth values do not count.

**Siblings.** That covers `IN` lists, lists of parameters, and chains of `OR`, `WHEN` or `UNION ALL`. **A flood of about a hundred statements that really differ in their words still does the harm.**
We tried never to blame a kind whose transactions are far cheaper than the usual. It failed in the simulator, where the flood's least places alone made a queue of 2 s.

**Cost.** Statements that differ only in the order of their words share a line. Each write hashes its first statement by words, and no longer by bytes; that was not timed by itself.

**Test.** The script, and `statements_are_alike_whatever_their_values_and_the_lengths_of_their_lists`. `flood_of_many_kinds_gets_light_blocks_refused.py` is expected to fail.
