# A long view took 19 s to make outside `public`

**Found by.** An independent test of the latest fixes.

**How it showed.** A `UNION` of 200 branches took that long, and 0.4 s in `public`.

**Cause.** A stored text gets the schema before its names, and the whole text was compiled again for each name that was tried.

**Fix.** All are tried at once, and halved only if the meaning changes. One name after one word stays together. Any that are still needed then are tried apart.

**Siblings.** Every text that is stored under another search path.

**Cost.** None.

**Test.** `tests/defects/sql/long_view_outside_public_is_slow_to_make.py`.
