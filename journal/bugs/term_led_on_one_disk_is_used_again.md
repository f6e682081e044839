# A term that had had a leader was used again after one disk was lost

**How it showed.** Seed 96020114 with `--reshape`: "A-2 and A-1 both led in term 10". No answer was wrong in that run.

**Cause.** A node whose log takes no writes may [stand without syncing its term](full_disk_with_best_log_keeps_site_down.md), and its own vote counted. With the third node down it won with one
other, so the term and its entries were on one disk. That disk was lost, and the site went through the same terms again. Had the disk come back, Raft could have taken its entries
for the later ones with the same term and index, and the copies would have differed. We did not stage that last step.

**Fix.** Until its term is synced, a candidate needs the votes of a majority without its own (`Consensus::count_vote`). With fewer it could commit nothing anyway.

**Test.** `no_node_leads_in_a_term_that_only_a_minority_of_the_disks_has` in `simulator/tests/promises/restart_rule.rs`.

**Cost.** A site that lacks a majority of working logs has no leader, where it had one that could not commit. Votes that were too few are not counted again when the candidate's disk recovers,
so that can take one more election, up to about 3 s later.
