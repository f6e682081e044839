# `up --schema` ran its file on a restored cluster

**How it showed.** The usual start command emptied a restored cluster, because the file began with DROP TABLE IF EXISTS.

**Cause.** A folder that had noted no schema file was taken for a cluster that had never served.

**Fix.** On a folder that has data, `up` first asks every site for its schema. If any has an object, it warns and does not run the
file.

**Test.** `tests/defects/backups/up_runs_schema_on_restored_data.py`.

**Cost.** None known.
