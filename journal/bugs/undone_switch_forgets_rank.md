# A removal that undid a switch forgot the rank under which the lost site had written

**How it showed.** From reading, and then in the simulator. A change of the order was proposed. One site switched, committed under its new
rank and was lost. A survivor had the row, but had not switched. After the retirement no site had that rank: `Placement::committer` panics
on such a position, and the change feed calls it for every change that it reads. The next new order would have given the rank to another site.

**Cause.** The removal followed on from the old placement, whose lineage lacks the ranks that the undone change gave out.

**Fix.** Such a removal keeps those ranks, as the lost site's (`with_ranks_spent_by` in `base/src/placement/lineage.rs`). No other site can have used one.

**Test.** `a_removal_that_undoes_a_switch_keeps_what_the_lost_site_wrote_under_its_new_rank`.

**Cost.** A few of the 65,535 ranks.
