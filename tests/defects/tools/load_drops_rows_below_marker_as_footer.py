r"""`load` reports success, but has dropped all the rows below a line \. if they have another delimiter, and does not say so.

Class: wrong
Promise: docs/loading.md: "a line that is exactly `\.` ends the data. No row may follow it."
Cause: crates/tidemark/src/commands/load/source.rs takes any number of lines of one cell for a footer.
Right outcome: an error, as with the same delimiter. The control has no marker and one delimiter.
"""

from _loading import judge

ROWS, COLUMNS = [(1, "rice"), (2, "tea"), (3, "salt")], "id int PRIMARY KEY, goods text"
judge(
    [("a CSV export below COPY's", COLUMNS, "", [], ".txt", "1\trice\n2\ttea\n3\tsalt\n", "1\trice\n\\.\n2,tea\n3,salt\n", ROWS)]
)
