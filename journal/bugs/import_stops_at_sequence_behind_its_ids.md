# `import` could not end if a sequence was behind its ids

**Found by** an independent test of the tools.

**How it showed.** The last step failed at each try, and left `accepts_ids` on. An INSERT then repeated an id.

**Cause.** A sequence was moved only as far as the dump said.

**Fix.** Before it turns the option off, the import moves the sequence past every owner's ids.

**Cost.** Those ids are read back once.

**Test.** `tests/defects/tools/import_stops_at_sequence_behind_its_ids.py`.
