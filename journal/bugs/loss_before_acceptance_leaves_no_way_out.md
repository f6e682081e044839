# A site that was lost before an earlier loss had been accepted could not be retired

**How it showed.** D was retired as lost. Its rows were gathered, and waited for the operator to accept them, which may take days. Then C was lost. `retire D --accept` needed C, and `retire C` needed D's retirement to be finished.
The only way on was a new cluster.

**Cause.** The acceptance is a change of placement, which needs every site, and a placement has room for one loss.

**Fix.** The removal of a lost site may replace a loss whose rows have been gathered at every survivor (`check_retirements`). The second retirement ends by accepting those rows, so `retire` shows them and asks for `--accept`.
The version floors rise for the second loss as for any other.

[Shared ids](second_removal_accepts_moved_row_twice.md) are looked for before that, and [writers are kept out](second_removal_opens_moved_row_to_writers.md) meanwhile.

**Test.** `tests/defects/placement/loss_before_acceptance_leaves_no_way_out.py`.

**Cost.** That `--accept` covers the second site's rows too, so neither can be mended first while writers are kept out. A node of an earlier release refuses such a removal.
