# The simulator forgot that a peer was suspended once it had been removed

**How it showed.** `--carry --seed 79`, on a draft of the fixes to watches: "T9352 began long after its eager peer D was cut off, but committed".

**Cause.** The check's. A suspended D at 13.502 s, and committed the write at 14.545 s, as `"carry"` allows. Before the answer went out, A adopted D's removal at 14.672 s, which takes D off the list of suspended peers. The check looked at that list only then.

**Fix.** It also notes who is suspended when a write commits. A write whose peer is suspended at neither time still fails it.

**Test.** None of its own. The seed takes another course with any change of timing.
