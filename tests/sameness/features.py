"""What the tests must draw, by the parser's own trees and the manual's own tables."""

import itertools
import re
from pathlib import Path

import excuses
from client import Failure
from ways import Transaction

ROOT = Path(__file__).resolve().parents[2]
TREES = {
    "command.rs": ["Command"],
    "role/syntax.rs": ["RoleStatement"],
    "syntax/tree.rs": ["Statement", "Data"],
    "syntax/schema_tree.rs": ["Schema", "Alteration", "ColumnChange", "TriggerChange", "Renaming"],
    "syntax/type_tree.rs": ["TypeStatement", "TypeChange"],
    "syntax/publication_tree.rs": ["PublicationStatement", "PublicationChange"],
    "syntax/procedure_tree.rs": ["Step", "LoopHead"],
}
# What is no rule of the grammar, and the text that shows it to have been sent.
BY_TEXT = {
    "Command::Engine": "^SELECT",
    "Command::Begin": "^BEGIN",
    "Command::Commit": "^COMMIT",
    "Command::Savepoint": "^SAVEPOINT",
    "Command::Release": "^RELEASE",
    "Command::RollbackTo": "^ROLLBACK TO",
    "Statement::Data": "^SELECT",
    "Statement::Schema": "^CREATE TABLE",
}
DRAFTS_MAX = 50_000
RULES = "statement query session_statement do change_table change_drawing_table create_index create_object change_object change_own_type access".split()
ELSEWHERE = {
    "Command::Rollback": "it ends every block that fails",
    "Command::SetSnapshot": "the subscriber of `exits` sends it",
    "ColumnChange::SetExpression": "only a restore sends it, in `exits`",
    "tidemark.known_dump_edition": "only `backup` sets it, in `exits`",
    "tidemark.after": "it is set at each change of connection",
    "statement_timeout": "it is set before each transaction",
    "tidemark.at": "`backup` sets it, in `exits`, and PostgreSQL has no earlier position to compare with",
    "tidemark.prefer_leader": "it only chooses a node, at login",
    "tidemark.use_unaccepted_rows": "it is for rows that are not the same",
}


def page(name):
    return (ROOT / "docs" / name).read_text()


def variants():
    for file, names in TREES.items():
        source = (ROOT / "crates/sql/src" / file).read_text()
        for name in names:
            body = re.search(rf"^pub enum {name} \{{\n(.*?)^\}}", source, re.M | re.S)[1]
            yield from (f"{name}::{variant}" for variant in re.findall(r"^    ([A-Z]\w*)", body, re.M))


def settings():
    tables = page("settings.md").partition("## What SHOW tells you")[0]
    return [name for cell in re.findall(r"^\| (.*?) \|", tables, re.M) for name in re.findall(r"`([\w.]+)`", cell)]


def functions():
    """Those that the manual names in full."""
    section = page("catalogs.md").partition("## Functions")[2].partition("\n## ")[0]
    section = re.sub(r"`regexp_` followed by .*?\.", lambda it: it[0][9:].replace(" `", " `regexp_"), section, flags=re.S)
    return [name for name in re.findall(r"`([a-z_]+)`", section) if name != "jsonb"]


def wanted():
    """For each feature, the pattern of a statement that has it, or None if the grammar marks it."""
    patterns = {name: BY_TEXT.get(name) for name in variants()}
    patterns |= {name: rf"\b{re.escape(name)} =" for name in settings()}
    patterns |= {name: rf"\b{name}\b ?\(" for name in functions()}
    assert set(ELSEWHERE) <= set(patterns), "each exception names a feature"
    return {name: pattern for name, pattern in patterns.items() if name not in ELSEWHERE}


def check_excuses():
    if untrue := [it for it in excuses.ALL if it.sentence not in " ".join(page(it.page).split())]:
        raise Failure(f"the manual no longer has these excuses\n{untrue}")


def tour(author):
    """Draws until every feature has been in a transaction that committed at both servers. It sends only what has a new one."""
    check_excuses()
    twins = author.twins
    missing = {name: pattern and re.compile(pattern, re.M) for name, pattern in wanted().items()}

    def news(transaction):
        text = "\n".join([*transaction.settings, *transaction.texts()])
        return [it for it, pattern in missing.items() if it in transaction.features or pattern and pattern.search(text)]

    def drafts():
        dice, generator = author.dice, author.generator
        for _ in range(DRAFTS_MAX):
            author.turn()
            generator.catalog, rule = twins.catalog, dice.choice(RULES)
            statements, features = generator.draw(rule, "A")
            kind = "write" if rule in ("statement", "query", "session_statement", "do") else "migration"
            transaction = Transaction(statements, settings=author.settings(kind == "write"), kind=kind, features=features)
            # Other features may need what is dropped.
            if statements and statements[0].startswith("DROP"):
                transaction.statements = ["SAVEPOINT aside", *statements, "ROLLBACK TO aside", "RELEASE aside"]
            # What is missing may need an object that has not been made, or has been dropped.
            if statements and (news(transaction) or re.match("CREATE (?!.*INDEX)", statements[0]) and dice.random() < 0.1):
                if author.succeeds(transaction.statements):
                    yield author.send_anyhow(transaction, "A")

    for transaction in (it for it in itertools.chain(author.furnish(20), drafts()) if it.statements):
        found, commits = news(transaction), twins.counts["transactions that committed"]
        yield transaction
        if twins.counts["transactions that committed"] > commits and not any(it.code for _, it in twins.answered):
            missing = {name: pattern for name, pattern in missing.items() if name not in found}
            twins.counts["features"] += len(found)
        if not missing:
            return
    raise Failure(f"nothing draws these, or they never succeed\n{sorted(missing)}")
