# Two joining ports got one id

**How it showed.** A change that added one port was replaced, while its coordinator was down, by one that added another. The second port never served.

**Cause.** `apply` took the ids only from the sites that answered.

**Fix.** It also keeps the ids that the folder has recorded.

**Test.** `tests/defects/placement/two_joining_sites_get_one_id.py`.

**Cost.** None known. Two operators with separate folders can still do this.
