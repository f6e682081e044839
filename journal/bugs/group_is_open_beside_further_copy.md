# A restore leaves a group open beside a copy that got further

Class: wrong

**Found by:** an independent test of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md), which caused it.

**How it showed:** B sold a group's slots and inserted their bookings. `backup --without B` read the group at A, and the bookings at C, which had heard more. Restored, the group was open with 16 booked and 999,988 free of 1,000,000.

**Cause:** two rules said whether all of an absent site's writes end at one place. That for copies counted groups, and that for groups did not count copies.

**Fix:** one rule, `Owners::untorn`, counts both. To close no more than it must, it ignores an owner whose copies gave no row, and of equal copies the backup takes the one where the group is read.

**Cost:** such a group needs `--accept` even if both sites had heard the same. Equal numbers of records do not prove that, since one site may be amid a reseed.

**Test:** `group_is_open_beside_further_copy.py`, and `a_group_is_torn_beside_its_absent_members_rows_from_another_site`.
