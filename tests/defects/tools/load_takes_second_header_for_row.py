"""`load` stores a header that comes again as a row unless it has the very same bytes, and then puts the values below it into the wrong columns.

Class: wrong
Promise: P117, "It goes by the header, and reads each line as it was saved or names it". docs/loading.md: a header's fields go "in any order. Case, blanks, hyphens
and underscores in the names do not matter", and "a header that comes again further down" is an error.
Cause: `Source::check` in crates/tidemark/src/commands/load/source.rs compares the raw cells, with their quotes, case and order, where `named` in layout.rs does not.
It also drops a second file's byte order mark only for that comparison, so with no header the mark goes into a key.
Right outcome: the load stops and names the line, or stores the rows as they are meant.

Each file is two exports joined by `cat`, for a home table of text. The controls are the same rows in one export.
"""

from _loading import judge

ONE, ROWS = "code,name\r\nNL,Netherlands\r\n", [("NL", "Netherlands"), ("DE", "Germany")]
FILES = {
    "columns in another order": ONE + "name,code\r\nGermany,DE\r\n",
    "names in quotes": ONE + '"code","name"\r\n"DE","Germany"\r\n',
    "names in capitals": ONE + "Code,Name\r\nDE,Germany\r\n",
    "no headers, two byte order marks": "\ufeffNL,Netherlands\r\n\ufeffDE,Germany\r\n",
}
judge(
    [
        (name, "code text PRIMARY KEY, name text", "", [], ".csv", ONE + "DE,Germany\r\n", text, ROWS)
        for name, text in FILES.items()
    ]
)
