# An answered write to a group's rows is lost under `await_standby`

**Fixed.**

**How it showed.** B and C are a group, and A stands by for B. B's clients wrote the group's rows under `tidemark.await_standby`. B was cut from C, then lost and retired.
In two runs of the script, 3 of 121 and 5 of 127 answered writes were gone.

**Cause.** For a group of several, `Spreading::begin` waited for the writing site's standby, which keeps none of those rows. The other member was only a user of them, and
was given up on in silence once it is out of reach.

**Fix.** Such a write waits for the nearest other member, as for a standby.

**Test.** `tests/defects/placement/awaited_group_write_is_lost.py`. It needs a write to be on its way at the cut, so it has 40 clients.
