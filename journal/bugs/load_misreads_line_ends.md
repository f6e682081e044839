# `load` left out rows at an unusual line end, and exited 0

**How it showed.** With `--header`, a file whose lines end in a carriage return alone gave "Loaded 0 rows". A line of `\.` and a blank ended the load, where COPY fails.
And a CRLF file with no line break at its end was refused with `22P04`, where COPY takes it.

**Cause.** `load` cuts the file into records itself. It looked only for line feeds, so all of such a file was its header. It trimmed a line before comparing it with the
end marker, and gave an unended last line a line feed whatever the others had.

**Fix.** In `commands/load/records.rs`, a carriage return that is not quoted, escaped or before the line feed is an error. The marker must be exact. An unended last line gets the line break of the one before.

**Test.** `tests/defects/backups/load_misreads_line_ends.py`.

**Cost.** One more pass over each record. A file with CR line ends must be converted first; without `--header` it was refused already.

**Review.** A comparison with PostgreSQL 15 found one more case. In a file of LF lines, `\.` with CRLF ended the load with exit 0, and so did the reverse. COPY refuses both, and now so does `load`. The script has both.
