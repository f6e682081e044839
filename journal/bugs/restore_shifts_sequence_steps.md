# A restored sequence left its steps

**How it showed.** A sequence of even numbers went on with odd ones.

**Cause.** The restore set the floor to MINVALUE, and steps are counted from the floor.

**Fix.** The backup has the floor, and each site's counter and whole blocks, and the restore puts them back. For an older backup,
each site's next value gives its steps.

**Test.** `tests/defects/backups/restore_shifts_sequence_steps.py`;
`each_site_keeps_to_its_own_steps_of_a_sequence_and_can_set_it_back` in `crates/tidemark/tests/backup/exactness.rs`, and the
restore of `tests/backups/a4fe59d` there.

**Cost.** A sequence's entry has a new field.
