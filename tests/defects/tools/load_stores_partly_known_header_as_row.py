"""`load` still stores a title or a header as a row, and puts later values into the wrong columns, if the header differs by one name.

Class: wrong
Promise: P117. docs/loading.md: titles "are an error if the header names fewer than two columns"; so is "a header that comes again further down"; of `\\.`,
"No row may follow it". A193, A195.
Cause, in crates/tidemark/src/commands/load: layout.rs:107 `header_below_title` needs --header or a table of one column, so a line that by itself gets "may be
a header or a row" passes under a title. layout.rs:211 `repeats` needs the very same set of names, and source.rs:98 asks only if there was a first header.
source.rs:179 drops any line below `\\.` that has fewer fields, and does not say so.
Right outcome: the load stops and names the line, or stores the rows as they are meant.

The controls are the same rows in a clean file.
"""

from _loading import judge

TWO, THREE = "code text PRIMARY KEY, name text", "code text PRIMARY KEY, name text, note text"
CLEAN, ROWS = "code,name\nNL,Netherlands\nDE,Germany\n", [("NL", "Netherlands"), ("DE", "Germany")]
WIDE = [(*row, None) for row in ROWS]
MANY = [(f"c{n}x", "some") for n in range(30)]
LINES = "".join(f"{code},{name}\n" for code, name in MANY)
judge(
    [
        (
            "a title, and one name in other words",
            TWO,
            "",
            [],
            ".csv",
            CLEAN,
            "Countries,\nCode,Country name\nNL,Netherlands\nDE,Germany\n",
            ROWS,
        ),
        (
            "a second export with one other column",
            THREE,
            "",
            [],
            ".csv",
            "code,name,note\nNL,Netherlands,\nDE,,big\n",
            "code,name\nNL,Netherlands\ncode,note\nDE,big\n",
            [WIDE[0], ("DE", None, "big")],
        ),
        (
            "a second export whose skipped field differs",
            TWO,
            "",
            ["--skip", "March", "--skip", "April"],
            ".csv",
            CLEAN,
            "code,name,March\nNL,Netherlands,1\nname,code,April\nGermany,DE,2\n",
            ROWS,
        ),
        (
            "only the second export has a header",
            TWO,
            "",
            [],
            ".csv",
            LINES + "DE,Germany\n",
            LINES + "name,code\nGermany,DE\n",
            MANY + ROWS[1:],
        ),
        (
            "narrower rows below the end marker",
            THREE,
            "",
            [],
            ".txt",
            "NL\tNetherlands\t\\N\nDE\tGermany\t\\N\n",
            "NL\tNetherlands\t\\N\n\\.\nDE\tGermany\n",
            WIDE,
        ),
    ]
)
