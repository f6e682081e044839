# `retire` advised deleting rows that it had just loaded

**Found by** an independent test of two losses in a row.

**How it showed.** With a new folder backup between the losses, it loaded the first port's rows from the heir's backup, accepted them, and advised deleting them. They then never came back.

**Cause.** The advice for a progress file of another backup was written for one gathering. With several, another one's progress still says that the rows are loaded.

**Fix.** That advice is given only while there is one gathering. With several, the command asks for the backup that the earlier runs read.

**Siblings.** For an earlier gathering it used to warn and accept. It now refuses, unless `--give-up-saved-writes` is given.

**Cost.** That refusal.

**Test.** `tests/defects/recovery/retire_advises_deleting_rows_it_has_loaded.py`.
