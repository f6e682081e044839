# The simulator's model lacked a lost site's write that a survivor had rightly read

**How it showed.** Seed 501618002 with `--mixed --unique`, at `e5d60b41`: a transaction found a row that the model did not have.

**Cause.** The model was wrong. The row had reached the reader's site, which later dropped that copy, the only one. Sixteen seconds after the read the owner was lost, while it was reseeding that site.
The model takes a lost site's writes from the survivors' disks, and left out all that a site in mid-reseed had ever had.

**Fix.** Where no copy is left, every write that reached any survivor counts until the gathering, as it already did for sites that were not being reseeded (`SuddenLoss::counts`). The server is unchanged.

**Test.** None but the seed, which passes at that commit with the fix. Scripts cannot yet drive the simulator's own operator.

**Cost.** None.
