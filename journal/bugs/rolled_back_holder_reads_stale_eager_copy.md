# A site on an old disk read an eager copy before it was reseeded

**Who found it.** Reading the fix for [a holder on an old placement](rolled_back_holder_stays_on_old_placement.md).

**How it showed.** A went back to a disk from before the `apply` that gave it an eager copy of C's rows. While C was down, exact reads at A found no rows, and a write committed their count as 0.
A lazy copy that the change had made eager gave a deleted row.

**Cause.** A took the change's last step without its fill or its fences. No mark goes for an eager copy, so nothing stopped a read. And only C could begin a reseed, if its log still showed what A had confirmed.

We first thought that any lost update of an eager copy would do this. By reading, it takes a lost change. Otherwise the old disk has the fence, which stops readers, or lacks its grant, and the writer then stops the site.

**Fix.** The adoption names the writers of the new and the eager copies (`changing/gone_back.rs`). Their rows cannot be read at any position until a reseed from the start has ended, and the holder asks for one in its pings.
If such a writer is retired first, the copy counts as incomplete.

**Cost.** Three optional fields, in format 11. All copies of those writers' rows give `55T02` for at least 2 s, and for as long as their writer is down. A site that hears from no other cannot know of the change, and goes by its old placement.

**Test.** `tests/defects/disks/rolled_back_holder_reads_stale_eager_copy.py`.
