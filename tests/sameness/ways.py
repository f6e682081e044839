"""A transaction, and the ways in which it can be sent."""

import re
from dataclasses import dataclass, field, replace

from client import DATA, Answer

IN_ONE_PIECE = ["string", "string with BEGIN", "pipeline", "pipeline with BEGIN"]
BLOCKS = ["block", "extended block"]
# Matches the text of a transaction that is sent, or repeated, at another port than its owner.
FORWARDED = r"^-- [\w ]+ at (\w) for (?:(?!\1)|[^\n]*repeated)"
NAMINGS = ["SET LOCAL tidemark.request_id = '{}'", "SELECT tidemark.request_id('{}')"]


@dataclass
class Transaction:
    statements: list
    owner: str = "A"
    # Where its client is connected, and as whom.
    port: str = "A"
    role: str = ""
    form: str = "string"
    settings: list = field(default_factory=list)
    # Whether a block sets a savepoint before each statement, and goes on from it after an error.
    goes_on: bool = False
    # The statement that gives its request id, and the ports at which it is then repeated.
    naming: str = ""
    repeats: str = ""
    # "write", "migration", "audit" for queries that only judge, "step" for a subscriber's, or "exit" for a method of `Exits`.
    kind: str = "write"
    features: list = field(default_factory=list)

    def plain(self):
        """The same at its owner, with nothing that could be a reason to refuse it."""
        settings = [it for it in self.settings if not it.startswith("tidemark.")]
        return replace(self, port=self.owner, settings=settings, naming="", repeats="")

    def texts(self):
        texts = [self.naming] * bool(self.naming) + self.statements
        return ["BEGIN", *texts, "COMMIT"] if "BEGIN" in self.form or self.form in BLOCKS else texts

    def __str__(self):
        if self.kind == "exit":
            return f"-- {self.statements[0]}"
        way = f"{self.form} at {self.port} for {self.owner}" + f" as {self.role}" * bool(self.role)
        way += ", going on after errors" * self.goes_on + f", repeated at {self.repeats}" * bool(self.repeats)
        return "\n".join([f"-- {way}", *(f"SET {it};" for it in self.settings), *(f"{it};" for it in self.texts())])


def choose(dice, transaction, ports, name):
    """Gives it a random way. `name` is for its request id."""
    statements = transaction.statements
    transaction.port = dice.choice([transaction.owner, *ports])
    transaction.form = dice.choice(IN_ONE_PIECE + BLOCKS * 2)
    # libpq takes no COPY in a pipeline, and the manual no EXECUTE in the extended protocol.
    if any(DATA in it or it.startswith(("COPY", "PREPARE")) for it in statements):
        transaction.form = dice.choice(["string", "string with BEGIN", "block"])
    if any(it.startswith(("DECLARE", "LOCK", "SAVEPOINT")) for it in statements) and transaction.form in ("string", "pipeline"):
        transaction.form += " with BEGIN"
    transaction.goes_on = transaction.form in BLOCKS and dice.random() < 0.5
    has_query = any(
        re.match(r"(SELECT (?!set_config|current_)|INSERT|UPDATE|DELETE|MERGE|WITH|DO|CALL)", it) for it in statements
    )
    if transaction.kind == "write" and has_query and dice.random() < 0.4:
        transaction.naming = dice.choice(NAMINGS).format(name)
        transaction.repeats = "".join(dice.sample(ports, dice.randint(1, min(2, len(ports)))))


def send(client, transaction, is_refusal=lambda *_: False):
    """Each statement that was answered, with its answer. A block gives up at a refusal."""
    texts = transaction.texts()
    if transaction.form in BLOCKS:
        answered = send_block(client, transaction, is_refusal)
    else:
        answers = client.string(texts) if transaction.form.startswith("string") else client.pipeline(texts)
        # The error of an implicit commit comes after the last answer in a pipeline, and in its place in a string.
        answered = list(zip([*texts, "-- the commit"], answers, strict=False))
    if client.is_in_block():
        client.must("ROLLBACK")
    return answered


def send_block(client, transaction, is_refusal):
    answered = []
    for text in transaction.texts():
        is_guarded = transaction.goes_on and not text.startswith(("BEGIN", "COMMIT", "SAVEPOINT", "RELEASE", "ROLLBACK"))
        if is_guarded := is_guarded and text != transaction.naming:
            client.must("SAVEPOINT guard")
        answers = client.extended(text) if transaction.form == "extended block" else client.string([text])
        answered.append((text, answer := answers[-1] if answers else Answer()))
        if answer.code and (is_refusal(transaction, text, answer) or not is_guarded):
            break
        if answer.code:
            client.must("ROLLBACK TO guard")
    return answered
