"""`load` stores the header as a row if a title stands above it, even with --header, when the table has one column or the header uses other words.

Class: wrong
Promise: P117, "It goes by the header, and reads each line as it was saved or names it". docs/loading.md: "Titles above it, each alone in its line, are skipped";
"If the header uses other words than the table, list a column for each field and give `--header`".
Cause: `Target::find_header` in crates/tidemark/src/commands/load/layout.rs looks below the first line only for a line with two or more columns' names.
Otherwise --header takes the title for the header, and `columns_under` accepts it, though its other fields are empty.
Right outcome: only the rows are stored, or the load stops and names the line.

The controls are the same files with no title.
"""

from _loading import judge

BOXES, COUNTRIES = "code\r\nMSKU1\r\n", "ISO,Country,Remarks\r\nNL,Netherlands,EU\r\n"
judge(
    [
        (
            "one column, --header",
            "code text PRIMARY KEY",
            " (code)",
            ["--header"],
            ".csv",
            BOXES,
            "Blocked boxes\r\n" + BOXES,
            [("MSKU1",)],
        ),
        ("one column", "code text PRIMARY KEY", "", [], ".csv", "MSKU1\r\n", "Blocked boxes\r\n" + BOXES, [("MSKU1",)]),
        (
            "other words, --header",
            "code text PRIMARY KEY, name text, note text",
            " (code, name, note)",
            ["--header"],
            ".csv",
            COUNTRIES,
            "Countries,,\r\n" + COUNTRIES,
            [("NL", "Netherlands", "EU")],
        ),
    ]
)
