# `retire --backup` leaves out a table whose name has a dot

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** no row of `"sales.v2"` was loaded, the command exited 0, and the heir confirmed the request that wrote it.

**Cause:** names were matched by stripping their quotes. The catalog calls that table `public.sales.v2`.

**Fix:** both names are parsed into a schema and a name. The search for moved rows had the same mistake, through the same function.

**Cost:** none.

**Test:** `tests/defects/backups/dotted_table_is_left_out_of_retire.py`.
