# ALTER TYPE read a default and a CHECK anew

**How it showed.** New rows got `f` where older ones had `false`, and a CHECK on numbers came to compare text.

**Cause.** A quoted literal in the stored text was read as the column's new type.

**Fix.** A default that is a quoted literal gets a cast to the old type. A CHECK is compiled for both types, and the change is
refused if a cast that the compiler had put in would be lost.

**Test.** `tests/sql/stored_texts.slt` and `tests/sql/tidemark/stored_texts.slt`.

**Cost.** Such a change gets `0A000` where PostgreSQL would keep the old casts. Drop the CHECK and add it again.
