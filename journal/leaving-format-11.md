# Leaving format 11

**Problem.** d35c3701 is the release of format 12, and had about 70 gates that kept it within format 11 until `tidemark upgrade`. They were to go, and folders in formats 7 to 11 must still open.

**Choice.** As [when format 10 was left](leaving-format-10.md), a site's next leader logs `Found` with the oldest format that this program works in. The other options there fail for the same reasons.
Two things that had been true of format 10 are not true of 11:

| what | why it matters | what we did |
| --- | --- | --- |
| `Found` says that the site has no fence anywhere. | In format 11, under `"carry"`, a new leader keeps the standing fences of suspended peers. Their record would have been erased while they stood. | A leader that migrates lifts them all. Until such a peer is back, writes that need it are refused. A new event would have shut out members that run d35c3701. |
| The wait for [request ids from format 10](../docs/upgrading.md#request-ids-from-format-10) began at the decree of format 12. | A migrated site never has that decree, so it would have counted as one that began in 12. | The migration notes that the wait has yet to begin, and the next decree begins it. |

Our first version took any site that was not blank at a `Found` for a migrated one. A new site has begun its work in that same entry, so every new cluster refused `retire --lost`. Now an older site goes through format 11 on its way, and only that step counts.

Three gates stay, since they say how an old log is applied or what a site logs before it has any format: a stream's end, `is_past_format_10`, and the first cover.

**What the stored data covers.** `tests/stored` had none of the objects that came with format 12, so `make.py` now adds `objects.sql`.
A table whose whole key is one text has a home from format 12 on, so `kinds` now names its owner column.
