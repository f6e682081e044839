# `pg_dump` failed in its archive formats

**Found by** an independent test of the tools.

**How it showed.** `-Fc`, `-Ft`, `-Fd` and `--create` got `0A000`.

**Cause.** They describe the database too, and read `pg_shseclabel`.

**Fix.** That table is there, and empty.

**Cost.** None.

**Test.** `tests/defects/tools/dump_in_archive_format_fails.py`.
