# `backup --without` leaves out rows of which a survivor has a copy

Class: loss

**Found by:** a review of the manual's limits.

**How it showed:** B was lost, and A had a whole copy of its table. The backup had none of those rows.

**Cause:** an owner's rows are read only at a site that has written them.

**Open.** No fix has been tried. The manifest says by owner what is missing, and would have to say it by table. Each copy ends at a position of its own, and `retire --backup` must not take such rows for the port's.

**Test:** `backup_without_port_leaves_out_its_copies.py`, an expected failure.
