# A site on an older term stays cut off although it has lost no record

**How it shows.** Found by trying the neighbours of [a related fix](holder_ignores_site_on_older_term.md), and older than that. A's only disk goes back by two elections, with no write in between. A serves, but exact reads of its rows at B get `55T02`.

**Cause.** `Contacts::hear` drops pings of a term below the last heard. By the code, that lasts until B has a new leader or A's term has caught up.

**Fix.** B forgets the term that it last heard, if a ping that seems older echoes one of B's own from well after that, and its sender had a majority then (`Contact::has_gone_back`). A late ping cannot show that.
A replaced leader could for a moment at most, and gets no more than any new leader of B would give it.

Raising A's term to the one in B's reply was given up on paper: a captured node could then force elections at every other site.

**Cost.** None, and no format changes. A fill or a reseed that a lost term had begun [goes on too](fill_begins_again_at_each_leader.md).

**Test.** `tests/defects/disks/site_on_older_term_stays_cut_off.py`.
