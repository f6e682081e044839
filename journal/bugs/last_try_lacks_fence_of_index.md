# A block's third try loses if no earlier one came to its write

Class: promise. It costs a retry, and no answer is wrong.

**Found by:** `--mixed` seed 1020000028 at `b1b06e65`, and `--upgrade` seed 12, which the tests run. The code is older. [An earlier search](../last-seeds.md) met what looks like it in `--carry` 970004534.

**How it showed:** a block read another port's busy row, and then selected its own `FOR UPDATE`. It lost there twice. Its third COMMIT had to wait for a fence, which ends a lease, and lost too.

**Cause:** a last try's lease fences the indexes that its rehearsal writes. This rehearsal ended before any write, so the row was fenced, and its table's index was not.

**A wrong guess:** that the rule of freshness asked less of the lease than of the COMMIT, as the journal had supposed for a seed of the same shape. The trace showed a wait for grants, and none for the clock.

**Fix:** `FOR UPDATE` names its table's indexes. A rehearsal that writes nothing of that table counts them among the fragments that may grow, which only a last try fences.

**Left:** a write to a table that no earlier try came to is still unforeseen. The manual says that a retry can lose if it uses other rows.

**Test:** `the_third_try_wins_though_no_earlier_one_came_to_its_indexed_write`, which fails without the fix.
