# `check` never compared copies of home tables

**How it showed.** It said that all copies agreed while another site's copy of a home table differed.

**Cause.** A site walked the home layout only for its own rows.

**Fix.** It also walks that layout for every site that is or has been a home, retired ones included (`core/src/compare/walk.rs`).

**Test.** `tests/defects/disks/check_skips_copies_of_home_tables.py`. It can no longer make the copies differ, and decides by the
number of rows that the holder has compared.

**Cost.** Each site reads its copies of home tables in each pass, and a pass is incomplete while a home is out of reach.
