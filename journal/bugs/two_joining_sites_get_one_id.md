# Two joining ports got one id

**How it showed.** A change that added one port was replaced, while its coordinator was down, by one that added another. The second port never served.

**Cause.** `apply` took the ids only from the sites that answered.

**Fix.** It also keeps the ids that the folder has recorded.

**Test.** `tests/defects/placement/two_joining_sites_get_one_id.py`.

**Cost.** None known.

**Separate folders** no longer do this. Since [the control log](../control-log.md), a new port's nodes get their folders only once a majority has decided its change, and a later change starts from that one's ids.
We tried it with two copies of a deployed folder, and the second operator at a site that had missed the first change. It was refused without a majority. With one, it was refused for lacking the first port,
or, if that change had been undone, the second port got the next id and served.
