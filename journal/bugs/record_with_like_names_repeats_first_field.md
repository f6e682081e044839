# A record with two columns of one name gave both the first value

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** `SELECT sum(a), sum(b) INTO r; RETURN r` gave the first sum twice. d35c3701 does too.

**Cause.** A record is taken apart by writing the name of each field.

**Fix.** A field whose name is taken goes by its place. `ROW(r.*)` goes the same way.

**Cost.** None.

**Test.** `tests/defects/sql/record_with_like_names_repeats_first_field.py`.
