# The simulator expected a site to heal that rightly waited

**How it showed.** Seed 300176044 with `--even`. A minute after the heal, a site of four still said that its nodes had data from different clusters.

**Cause.** A node had set another cluster's disk aside, and had caught up. Its own log then became unreadable, while a second node's disk was empty. What was left were two sound disks of one cluster, and
a folder of an earlier one, which nobody remembered to be foreign. The disks would show the same if the folder were the site's own and the two had come from a later cluster. So the site must wait for an operator, and does.

The simulator's operator attends to a site in which too many disks have been at fault, and that bound is lower beside foreign data. It looked for such data on every disk but the one that was being damaged.

**Fix.** It looks there too, if that node loses its log (`simulator/src/tampering.rs`). The server is unchanged. The site must still give advice, heal when that is followed, and have every write.

**Test.** `half_of_a_site_waits_for_an_operator_beside_a_folder_that_nobody_remembers_to_be_foreign`, in `simulator/tests/promises/restart_rule.rs`.

**Cost.** None.
