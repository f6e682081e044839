"""Where the manual lets Tidemark differ. Each excuse quotes it, and the test `features` checks that it still says so."""

import re
from dataclasses import dataclass

from generator import OPEN
from ways import FORWARDED

# PostgreSQL never gives these here. Each says that the transaction had no effect.
REFUSALS = {"0A000", "55T03", "55T05"}
PASSING = {"55T01", "55T02", "53T01"}


@dataclass(frozen=True)
class Excuse:
    page: str
    sentence: str
    # Patterns for Tidemark's code and message, for PostgreSQL's (empty for a success), and for what was sent with that error behind it.
    ours: str
    theirs: str = ".*"
    text: str = ""

    def fits(self, transaction, ours, theirs=None):
        def said(answer):
            return f"{answer.code} {answer.message}" if answer and answer.code else ""

        is_alike = re.fullmatch(self.ours, said(ours), re.S) and re.fullmatch(self.theirs, said(theirs), re.S)
        return is_alike and re.search(self.text, f"{transaction}\n{said(ours)}", re.S)


# PostgreSQL does not mind these where constants rule them out.
NOT_IMMUTABLE = r"json|concat|format|to_char|to_date|timestamptz|\)::text|enum_|array_to_string|convert_to"
MISSING = "42(P01|703|704|883) .*"
DATA_ERROR = r"(22|23|P0|27)\w+ .*"

# Refusals that hold in any way of sending.
OF_STATEMENTS = [
    Excuse("sql.md", "Whatever is not supported gets SQLSTATE `0A000` and a hint.", "0A000 .*"),
]

# Refusals of a transaction that runs at its owner with no setting of Tidemark's.
OF_WAYS = [
    Excuse(
        "forwarding.md",
        "A transaction under a lock that the owner does not keep: `LOCK TABLE`, the lock of a temporary table",
        "55T03 .*cannot check another site's locks.*",
    ),
    Excuse(
        "reports.md",
        "Until `DISCARD TEMP`, it can [forward](forwarding.md#what-is-not-forwarded) no write.",
        "42501 .*(one transaction may not write|is forwarded to) .*|55T03 (site C holds no copy|this session holds locks at) .*",
        text=f"{FORWARDED}.*CREATE TEMP",
    ),
    Excuse(
        "forwarding.md",
        "`setval`, which writes the counter of the client's site.",
        "0A000 setval in a transaction that is forwarded .*",
        text=FORWARDED,
    ),
    Excuse(
        "counters.md",
        "A query of its table gets `0A000` if the column is in a key, an index or a foreign key, is generated,",
        "0A000 .* as a counter, since .*",
    ),
    Excuse(
        "scope.md",
        "If the site may lack some that could match, the statement gets `55T03`.",
        "55T03 site C holds no copy .*",
        ".*",
        "^(?!.*\\b(INSERT|UPDATE|DELETE|MERGE|STDIN)\\b)",
    ),
    Excuse(
        "forwarding.md",
        "From then on the block can write only there.",
        "55T03 site C holds no copy .*",
        ".*",
        "^-- [\\w ]*block at C for (\\w).*no copy of (?!\\1)",
    ),
    Excuse("freshness.md", "are named as for counters, and the same ones are eligible.", "0A000 .* as a busy column, since .*"),
    Excuse(
        "queues.md",
        "A transaction that notifies and tries no write gets `55T03` if it has read rows of which its site has no real copy.",
        "55T03 a transaction that notifies at C .*",
    ),
    Excuse(
        "forwarding.md",
        "That includes a read before the block's first write, unless the block is `READ ONLY`.",
        "55T03 site C holds no copy .*",
        ".*",
        "read_only = on|READ ONLY",
    ),
    Excuse(
        "forwarding.md",
        "Its request id is kept there too, so with an id it may get `40003` though it has only read.",
        "40003 this request has run at site .*",
        ".*",
        "^-- (?:[\\w ]*block at C|[\\w ]* at C.*PREPARE)",
    ),
]

# Both servers have failed, and differently.
OF_ERRORS = [
    Excuse("triggers.md", "Rows are visited in the order of a key, which need not be PostgreSQL's.", DATA_ERROR, DATA_ERROR),
    # A function's body that misses several objects may be told of any.
    Excuse("errors.md", "Any other code means what it means in PostgreSQL.", MISSING, MISSING),
    # A change of the schema that is wrong in two ways may be told of either.
    Excuse(
        "errors.md",
        "Any other code means what it means in PostgreSQL.",
        "(42|2B|22|23)\\w+ .*",
        "(42|2B|22|23|0A)\\w+ .*",
        "^ALTER ",
    ),
]

# Tidemark has gone on where PostgreSQL has failed. Their rows differ from then on, so the episode ends.
OF_OUTCOMES = [
    Excuse(
        "indexes.md",
        "An UPDATE that calls no function of yours is checked when all its rows have changed",
        "",
        "23505 .*",
        r"\n(UPDATE|MERGE|WITH) ",
    ),
    Excuse("types.md", "A new label may be used at once, even in the transaction that adds it.", ".*", "55P04 .*"),
]

# Errors where PostgreSQL may go on. They count as refusals.
OF_STOPS = [
    Excuse(
        "indexes.md",
        "and your `IMMUTABLE` functions. Any other gets `42P17`.",
        "42P17 .*",
        ".*",
        NOT_IMMUTABLE,
    ),
    Excuse(
        "reports.md", "cannot be written in a READ ONLY transaction or from report copies.", "25006 .*", ".*", "scratch_|staged_"
    ),
]

# Commands that refuse, and change nothing.
OF_COMMANDS = [
    Excuse("moving.md", "They are refused, since it would fire.", "failed .*trigger.*", text=r"^import \S*/data.sql"),
    Excuse(
        "lost-port.md",
        "The schema has changed since the backup, or a label of an enum has been renamed.",
        "failed .*these tables may have changed.*",
        text="^retire .*--backup",
    ),
]

ARRAY_OF_DOMAIN = Excuse("types.md", "Drivers are told its base type, also for an array of it.", "", "")

ALL = [ARRAY_OF_DOMAIN] + OF_STATEMENTS + OF_WAYS + OF_ERRORS + OF_OUTCOMES + OF_STOPS + OF_COMMANDS


# These are no excuses. They let an episode go past that defect, for as long as it is open.
if "corners_get_other_errors" in OPEN:
    OF_COMMANDS = [
        *OF_COMMANDS,
        Excuse("known-issues.md", "corners_get_other_errors", "failed .*refresh the view: 23514: value for.*"),
    ]
    OF_STOPS = OF_STOPS + [
        Excuse("known-issues.md", "corners_get_other_errors", *patterns)
        for patterns in [
            ("25006 cannot execute a write .*", ".*", "read_only = on|READ ONLY"),
            ("40001 .*", ".*", f"{FORWARDED}.*tidemark.counters = (?!.sailings.free)"),
            ('42P01 relation "(numbers|staged)_.*', ".*", "scratch_|staged_"),
            ("23514 value for domain .*", ".*", r"\n(CREATE [^;]* AS SELECT|REFRESH)"),
            ("42883 .*|42804 argument of .*|22P02 invalid input syntax .*", ".*", "\nALTER TABLE .* TYPE "),
        ]
    ]


def find(excuses, *case):
    return next((excuse for excuse in excuses if excuse.fits(*case)), None)
