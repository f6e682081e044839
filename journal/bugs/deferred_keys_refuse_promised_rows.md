# 100,000 rows were refused under many deferred keys

**Found by** an independent test of limits.

**How it showed.** An INSERT of 100,000 rows got `54000` if 18 deferred foreign keys were on a column of 400 bytes, and the parents came later.

**Cause.** The statement kept a note for each row and key until it had 200,000, whatever their size, though all named the same 18 parents.

**Fix.** A statement with many notes takes none for a check that is waiting already. It defers its checks at once from 64 MiB on, and not only by their count.

**Siblings.** Repeats are left out under immediate keys too, where a trigger or a written parent keeps them from being checked early.

**Cost.** A hash of each key, from the statement's 256th note on.

**Test.** `tests/defects/limits/deferred_keys_refuse_promised_rows.py`.
