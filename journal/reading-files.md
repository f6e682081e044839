# Reading files as people save them

**The problem.** `load` passed a file's bytes on to COPY. So it [swapped columns](bugs/load_ignores_header.md), [merged rows](bugs/load_merges_rows_at_inch_mark.md) and [refused ordinary files](bugs/load_misnames_ordinary_files.md).
COPY must stay as PostgreSQL's, so `load` now reads the file itself and writes each row anew. A backup's files still pass through untouched.

**The `csv` crate alone was not enough.** It never fails. It reads `"big" pipes` as `big pipes`, ends an open quote at the end of the file, and gives the same for NULL and `""`.

| option | verdict |
| --- | --- |
| Take every empty value for NULL | It changes what PostgreSQL's own exports load as. |
| A parser of our own | A second implementation of CSV. |
| **Keep the text that the reader took, and match each value against it** | Chosen. Ten lines find all three, and give true line numbers after blank lines and CR. |

Two ditto marks are valid CSV for one long value, so no parser can object. `load` stops if the lines inside a value have a row's fields and an owner.

**Tabs have two meanings.** COPY escapes with backslashes, and a spreadsheet with quotes, and both are saved as `.txt`. Demanding `--format` would have broken every documented use.
So `\N` means COPY's, CRLF or `.tsv` a spreadsheet's, and a value that speaks against the guess stops the load. What is left: in a `.txt` with LF line ends, `C:\new` is read as COPY reads it.

**A wrong guess.** `""` was first always the empty string, as in COPY. Of 142 ways to save two sample files, that gave the only silent difference: a program that quotes every field writes NULL like that.
Such a line now needs `--empty-quotes`. The same trial showed that `13/02/2027` gets `0A000`, which had not counted as one row's fault, and so had no line number.
Dates and separators of thousands are not converted, since `01/02/2027` and `1.250` each have two meanings.

**The line of a refused row.** A site names a line only for a value that it cannot read, and counts within the batch. `load` halves the batch in blocks that it rolls back: 15 tries at most, and only after a failure. That finds a duplicate key too.

**Cost.** Two sites of one node, optimised development builds, three alternating runs, on 32 cores that other work kept at a load of about 40.

| file | `d723344f` | now |
| --- | --- | --- |
| 2 million rows, 81 MB | 7.3, 8.1 and 10.6 s | 6.6, 8.9 and 11.3 s |
| the command's own CPU time for that | 0.7 s | 1.6 s |
| 2 rows | 0.18 s | 0.29 s |

The sites set the pace, so the larger file's difference is within the noise. The small one pays for asking a site about the table first.
