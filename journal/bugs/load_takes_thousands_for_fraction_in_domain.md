# `load` took thousands for a fraction in a domain over `numeric`

**Found by** an independent test of loads and types.

**How it showed.** `1.250` between semicolons was stored as 1.25, even under `--decimal comma`.

**Cause.** The column's type was the domain's OID, to which no rule for decimals applied.

**Fix.** `Destination` follows domains down to their base type.

**Siblings.** A domain's `NOT NULL` now counts as the column's, for lines of empty fields.

**Cost.** None.

**Test.** `tests/defects/recovery/load_takes_thousands_for_fraction_in_domain.py`.
