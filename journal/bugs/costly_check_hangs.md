# ADD CHECK with a costly rule never returned

**How it showed.** A CHECK that took some milliseconds for each row was added to a table of 5,000 rows at another port. There was no answer, and that port kept a core busy.

**Cause.** A step of the proof covers up to 32 pages, and may compute for 30 s. The builder took `57014` for a sign of a busy site, and sent the same step again for ever.

**Fix.** After a step has run out of time, that part goes on one page at a time. If those run out of time too, for 10 s, the statement is told, and gets `57014` (`front/src/index_builder.rs`).

**Test.** `tests/defects/schema/costly_check_hangs.py`, which said DEFECT before the fix.

**Cost.** After one such refusal, the rest of that owner's part is built at the pace of a busy site, of at most 10,000 rows a second.
