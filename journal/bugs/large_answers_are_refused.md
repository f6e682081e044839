# Reports and exports were refused at 256 MiB

**How it showed.** A GROUP BY of 300,000 groups, a window over 3 million rows and COPY TO of a million rows got `54000`.

**Cause.** Everything that a statement collected stayed in memory, its answer included.

**Fix.** They [spill to the disk](../spilling.md).

**Test.** `tests/defects/sql/large_answers_are_refused.py`.
