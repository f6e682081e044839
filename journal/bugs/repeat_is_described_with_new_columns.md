# After ADD COLUMN, asyncpg's repeat got `55T05` and not its first answer

**How it showed.** It repeated `INSERT ... RETURNING *` on a new connection (P74).

**Cause.** Describe told it the new columns, and the first answer has the old ones.

**Fix.** Under a used id, and outside a block, a statement is described with the columns of its first answer. The node looks for the id in its own view, which has it if it has the later migration, and only then asks the leader.

**Test.** `tests/defects/sessions/repeat_is_described_with_new_columns.py`.

**Cost.** One local read for each Describe of a statement under an id. A driver that keeps the statement gets `0A000` at its next request, as for any statement from before the migration. asyncpg then prepares it again unasked, and keeps the id.
