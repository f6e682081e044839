# A site on an older term stays cut off although it has lost no record (open)

**How it shows.** Found by trying the neighbours of [a related fix](holder_ignores_site_on_older_term.md), and older than that. A's only disk goes back by two elections, with no write in between. A serves, but exact reads of its rows at B get `55T02`.

**Cause.** `Contacts::hear` drops pings of a term below the last heard. By the code, that lasts until B has a new leader or A's term has caught up.

**Why it is open.** No fix has been tried. B could forget a term after a silence, but would then give a replaced leader proofs of contact. It seems safer for A to raise its term to the one in B's reply, with a bound against a liar.

**Test.** `tests/defects/disks/site_on_older_term_stays_cut_off.py`, which is expected to fail.
