# After the restore of a4fe59d's backup, a role could not insert into a table with a serial

**How it showed.** A role with `INSERT` on a `bigserial` table got `42501`, though `GRANT USAGE ON ALL SEQUENCES` had been run on the old
cluster. `restore` exited 0.

**Cause.** a4fe59d accepted that GRANT and stored nothing, since every role that could write could draw. Later releases check `USAGE`.

**Fix.** `restore` works out the old rule from the backup's grants, and grants those roles all sequences (`sql/src/dump/a4fe59d/grants.rs`).
Granting only the sequences of a role's own tables would be tighter, but would break its direct calls of `nextval`, which no backup shows.

**Test.** `whoever_could_write_can_still_draw_from_every_sequence` in `crates/tidemark/tests/backup/a4fe59d.rs`. It adds grants, in that
release's words, to a backup that it made.

**Cost.** One more statement in the restore for each such role.
