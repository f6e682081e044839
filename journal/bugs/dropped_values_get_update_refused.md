# Dropped values got an UPDATE refused

**How it showed.** Eighty rows each had a value of 1 MB, and its column was dropped. An UPDATE of an integer in them got `54000` (P8). So did that of one row whose arrays had been dropped and added anew three times.

**Cause.** DROP COLUMN rewrites no row. An UPDATE read the dropped values into memory and wrote them again, so they counted toward both limits, and no client could shorten them.

**Fix.** A dropped column reads as NULL (`Table::decode_value`), so an UPDATE writes NULL there, as an INSERT does. The value is still read while the table has a rule on trial, or an index that has the column is being validated.

**Test.** `tests/defects/sql/dropped_values_get_update_refused.py`.

**Cost.** One more check for each column that is read. The format is the same.
