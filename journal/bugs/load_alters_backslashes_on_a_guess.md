# Load alters backslashes on a guess

**Found by** an independent test of the tools.

**How it showed.** `load` with no --format stores C:\new\table with a newline and a tab in it, and reports success.

**Cause.** A guess of `text` let the usual escapes pass, and one `\N` field let all pass.

**Fix.** Under a guess any backslash stops the load. Beside a `\N` field, one that COPY never writes does.

**Cost.** COPY's own file needs `--format text` if it has escapes and no NULL. A file with `\N` and only COPY's escapes is still read as COPY's.

**Test.** `tests/defects/tools/load_alters_backslashes_on_a_guess.py`.
