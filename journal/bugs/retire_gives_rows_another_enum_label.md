# `retire` loaded rows under labels that had been renamed

**Found by** an independent test of backups and types.

**How it showed.** After `held` was renamed to `cancelled` and made again, cancelled bookings came back as held.

**Cause.** A backup has labels as text, and the command compared only columns.

**Fix.** A manifest has each label's rank, which is what rows store. A table is refused if a label of one of its types no longer has its rank. The lists alone cannot tell: renaming `b` to `c` and adding `b` before it looks like adding `c`.

**Siblings.** Enums in arrays, domains and composite types, and the continuous backup.

**Cost.** A folder of format 12 has no ranks. If one of its enums has changed at all, it needs `--other-cluster`.

**Test.** `tests/defects/recovery/retire_gives_rows_another_enum_label.py`, `tests/defects/recovery/rows_are_read_by_other_types.py`, and the tests in `sql/src/dump/dumped_types.rs`.
