# `retire --backup` turned off `accepts_ids`

**Found by** following a lead of an independent test of the operator's tools.

**How it showed.** A table that had been given the option after the backup lost it, with no word.

**Cause.** The command took it for one that an interrupted run had left on.

**Fix.** A run leaves a mark in the operator's folder while it has the option on, and goes by that.

**Cost.** If a run is killed then, and resumed from another folder, the option stays on.

**Test.** The script of this name.
