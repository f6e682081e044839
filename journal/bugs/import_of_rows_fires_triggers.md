# `import` of rows alone fired the tables' triggers

**Found by** an independent test of import.

**How it showed.** A `--data-only` dump got new times and a doubled history, and the import reported success.

**Cause.** Triggers were kept quiet only by making the same file's after its rows.

**Fix.** The import refuses, before any change, a table with an enabled trigger on INSERT, and prints the statement that disables it. It does not disable one itself, since an import that stopped would leave it so.

**Siblings.** Triggers that the application's own migrations have made.

**Cost.** Two statements by hand for each such table.

**Test.** `tests/defects/recovery/import_of_rows_fires_triggers.py` fails without the fix.
