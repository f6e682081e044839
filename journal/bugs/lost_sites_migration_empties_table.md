# A lost port's migration emptied the table at every other site

**How it showed.** A port changed a column's type and was lost a moment later. After `retire`, every copy of the table was empty,
although its rows had been acknowledged and read long before.

**Cause.** A rewrite gives the table new storage. The change of the catalog travels by Paxos, and its rows in the stream, which
can be far behind. The survivors adopted the change and never got the rows.

**Fix.** A change now carries the rows of its transaction that other sites hold (`SchemaChange::rows`). If they are large it names
their pieces, and it is not prepared until every holder has confirmed those (`Stager::hear_holders`). A holder keeps its part
until the stream brings it (`Inbox::rows_due`). If the origin is removed first, the holder takes the rows in by itself, and its
copy counts as possibly incomplete, since earlier transactions may be missing. Before `retire` gathers the copies, it has the
sites decide one more change and waits until all have adopted it, so the lost site's last proposal is then in force or dead. That
first fix let a change overtake the transactions before it, when the stream went by a slow relay. So a prepared change is also not
proposed until the holders of its rows, and of the tables that it has proved a constraint on, have the stream up to it
(`leader/control/schema/delivery.rs`). If one falls silent, or has not confirmed after a second, the site makes the number void and runs the
transaction again. It used to go ahead, and a holder could then be left with a constraint over older rows that broke it. Undoing the change in `retire` was rejected: the survivors may have written to what it made.

**Test.** `a_change_that_outlives_its_site_keeps_its_rows_whether_they_are_few_or_in_pieces` in the simulator's `lost_changes.rs`
loses the site at every 30 ms of a change. `tests/defects/schema/lost_sites_migration_empties_table.py` does so with real
processes. `a_change_that_outlives_its_site_has_not_overtaken_the_writes_before_it` cuts the relay first, and
`a_change_is_not_made_without_a_holder_that_has_granted_its_fence_and_lacks_the_writes_before_it` then cuts the holder off.

**Cost.** New fields in a change and in the saved state. The rows of a small migration (up to 256 KiB) go to every site, holder or
not, and stay in its record of the change on disk. A large one waits for one more round trip to its holders, during which it keeps
the site to itself if it had it, and gets `55T01` if a holder is away. Any change that writes or holds copied rows waits for a
round trip to their holders, with its fence standing. If a holder answers but stays behind, the change gets `57014` after two tries,
or goes on trying until its `statement_timeout`. A transaction that changes only roles or privileges must need no one site, so it is not fenced.
For one that writes rows too, see [rows_beside_role_change_overtake_stream](rows_beside_role_change_overtake_stream.md).
