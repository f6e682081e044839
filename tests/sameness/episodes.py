"""Draws the transactions of the three tests. Each is drawn for the schema that those before it have left."""

import random
import re
from dataclasses import replace

import audits
import catalog
import ways
from generator import OPEN, Generator
from twins import AFRESH, for_postgres
from ways import Transaction

# Scripts in tests/defects, each with the ways of sending that meet it. They are avoided for as long as it is open.
AVOIDED = {
    "repeat_gets_no_answer": r"repeated at.*nextval.*FROM STDIN",
}


def step(*words):
    return Transaction([" ".join(words)], kind="exit")


class Author:
    def __init__(self, twins, seed, without=None):
        self.seed, self.turns, self.without = seed, 0, without
        self.twins, self.dice, self.count = twins, random.Random(seed), 0
        self.generator = Generator(self.dice, twins.layout, twins.catalog)

    def draft(self, rules, owner, kind, settings=()):
        """Tries each statement at PostgreSQL, and keeps only a few of those that fail, since they end a transaction."""
        reference, transaction = self.twins.pair("A")[1], Transaction([], owner, owner, kind=kind, settings=list(settings))
        self.generator.catalog = self.twins.catalog
        reference.must(*AFRESH, "BEGIN")
        self.turn()
        for rule in rules:
            for _ in range(6):
                statements, features = self.generator.draw(rule, owner)
                if not statements or self.without and re.search(self.without, ";".join(statements)):
                    continue
                code = reference.string(["SAVEPOINT draft", *map(for_postgres, statements)])[-1].code
                if code:
                    reference.must("ROLLBACK TO draft")
                is_lenient = code == "0A000" and "statements_succeed_that_postgresql_refuses" in OPEN
                if not code or code not in ("42601", "55P04", "XX000", "XX001") and not is_lenient and self.dice.random() < 0.12:
                    transaction.statements += statements
                    transaction.features += features * (not code)
                    break
                self.twins.counts[f"dropped: {code} in {rule}"] += 1
            if kind == "migration" and len(rules) > 1:
                self.generator.catalog = catalog.read(reference)
        reference.must("ROLLBACK")
        self.turn()
        return transaction

    def turn(self):
        """Each draft has chances of its own, so a defect that is closed changes few of an episode's transactions."""
        self.turns += 1
        self.dice.seed(f"{self.seed} {self.turns}")

    def succeeds(self, statements):
        reference = self.twins.pair("A")[1]
        code = reference.string([*AFRESH, "BEGIN", *map(for_postgres, statements)])[-1].code
        reference.must("ROLLBACK")
        return not code

    def settings(self, count):
        self.generator.catalog = self.twins.catalog
        return [setting for _ in range(count) for setting in self.generator.draw("setting", "A")[0]]

    def send_anyhow(self, transaction, ports):
        self.count += 1
        ways.choose(self.dice, transaction, list(ports), f"request-{self.count}")
        if any(name in OPEN and re.search(way, str(transaction), re.S) for name, way in AVOIDED.items()):
            return replace(transaction.plain(), role="")
        return transaction

    def furnish(self, objects):
        for _ in range(objects):
            yield self.draft([self.dice.choice(["create_object"] * 3 + ["create_index"])], "A", "migration")
        for owner in self.twins.layout.held:
            for _ in range(5):
                yield self.draft(["fill"] * 3, owner, "write")

    def work(self, ports, rule="statement"):
        """A transaction of an application's, in any way."""
        owner, dice = self.dice.choice(["A", *self.twins.layout.held]), self.dice
        transaction = self.draft([rule] * dice.randint(1, 4), owner, "write", self.settings(dice.choice([0, 0, 1, 2])))
        if dice.random() < 0.2:
            undone = self.draft([rule], owner, "write").statements
            ending = dice.choice(["ROLLBACK TO aside", "ROLLBACK TO aside", "RELEASE aside"])
            transaction.statements[:0] = ["SAVEPOINT aside", *undone, ending]
        transaction.role = dice.choice(["", "clerk"]) if not any("log_" in it for it in transaction.settings) else ""
        if self.twins.catalog.of_kind("temporary"):
            # Only their own session sees them.
            transaction.role, transaction.owner, ports = "", "A", "A"
        return self.send_anyhow(transaction, ports or owner)

    def migration(self, may_write_first=True):
        dice = self.dice
        rules = ["migration"] * dice.choice([1, 1, 1, 2, 3])
        if dice.random() < 0.25:
            rules.insert(dice.randint(0, len(rules)) if may_write_first else len(rules), "write")
        zone = [f"TimeZone = '{dice.choice(['Asia/Singapore', 'Europe/Amsterdam'])}'"] * (dice.random() < 0.3)
        return self.send_anyhow(self.draft(rules, "A", "migration", zone), "A")

    def of_ways(self, length):
        yield from self.furnish(20)
        for _ in range(length):
            if self.dice.random() < 0.06:
                yield self.draft(["create_object"], "A", "migration")
            yield self.work(self.twins.layout.sites)

    def of_migrations(self, length):
        yield from self.furnish(10)
        for rule in ["pure_function"] * 3 + ["create_index"] * 6:
            yield self.draft([rule], "A", "migration")
        for number in range(length):
            yield self.migration()
            if len(self.twins.layout.sites) == 1 and self.dice.random() < 0.1:
                yield self.draft(["temporary"], "A", "migration")
            for _ in range(2):
                yield self.work("", self.dice.choice(["write", "write", "write", "query", "statement"]))
            if number % 5 == 4:
                yield from audits.audits(self.twins)

    def life(self, length, has_faults):
        for _ in range(length):
            yield self.migration(may_write_first=False)
            for _ in range(3):
                yield self.work("", "write")
            if has_faults and self.dice.random() < 0.1:
                yield step("restart", self.node())

    def node(self):
        return f"{self.dice.choice('ABC')}-{self.dice.randint(1, 3)}"

    def inspection(self):
        """Of the cluster that a way out has made. Its writes try the triggers, the defaults and the constraints, and are undone."""
        yield from audits.audits(self.twins)
        for _ in range(8):
            owner = self.dice.choice(list(self.twins.layout.held))
            trial = self.draft(["write"], owner, "write")
            yield replace(trial, statements=["SAVEPOINT aside", *trial.statements, "ROLLBACK TO aside"], form="block")

    def of_exits(self, length, is_saved, has_faults):
        dice = self.dice
        whole = dice.choice([site for site, held in self.twins.layout.held.items() if len(held) == 3])
        yield from self.furnish(14)
        yield self.draft(["bulky_write"], dice.choice("AB"), "write")
        yield step("subscribe", whole)
        yield from self.life(length, has_faults)
        yield step("mark")
        marked = [table.name for table in self.twins.catalog.of_kind("table") if table.has("id")]
        yield from self.life(length, has_faults)
        yield step("catch_up", *(self.node() for _ in range(3 * has_faults)))
        yield step("restore_folder")
        yield from self.inspection()
        if is_saved:
            yield step("restore_url", "now")
            yield from self.inspection()
            yield step("restore_url", "then")
            for name in dice.sample(marked, min(3, len(marked))):
                yield step("restore_table", name)
        yield step("dump", whole, *dice.choice([["all"], ["all"], ["schema", "data"]]))
        how = dice.choice(["alive", "saved", "saved"] if is_saved else ["alive", "folder", "folder"])
        if how == "folder":
            yield step("back_up")
            for _ in range(dice.randint(0, 2)):
                yield self.draft(["change_own_type"], "A", "migration")
        yield step("retire", dice.choice("AC"), how)
        yield from self.inspection()
