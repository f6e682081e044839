# With two lanes, a last try that adds a row to a copied table loses

**How it showed.** Once lanes came on from the catalog, the simulator's SQL clients ran under two lanes, and a block lost three times in seeds 3, 17 and 143.

**Cause.** Each try inserts a receipt under a new key. In the late lane an early row needs a fence, and the lease had one only for the last try's key. The COMMIT waited
for another, which ended its lease. A last try already fenced the whole of a private fragment for this reason, but not one with a lazy holder.

**Fix.** It fences the whole of every early fragment that it writes and that has no eager peer. Those are the ones that need no fence with one lane.

**Cost.** That fragment's readers wait for the lease. A new key in a fragment with an eager peer has [a fix of its own](last_try_loses_on_new_key_with_eager_peer.md).

**Test.** The contest of the simulator's SQL seeds. It has no script of its own.
