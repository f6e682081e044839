"""Expands a rule of the grammar into SQL that fits a schema. All three tests draw from here."""

import copy
import re
from dataclasses import dataclass
from pathlib import Path

from grammar import RULES, Choice, Defect, Feature, Hole
from holes import Holes, Unfit

OPEN = set(re.findall(r"(?m)^\w+", (Path(__file__).parents[1] / "defects/open.txt").read_text()))
TRIES = 6


@dataclass
class Scope:
    """What the binders have chosen. It lasts to the end of the rule that they are in."""

    # SQL for the owner whose rows are written, and whether its site is the home tables' home.
    owner: str
    is_at_home: bool
    # The values that an expression may use, as (SQL, type).
    visible: tuple = ()
    # Whether an expression must do without subqueries, as one that is stored must.
    is_pure: bool = False
    depth: int = 0
    nesting: int = 0
    table: object = None
    alias: str = ""
    outer: object = None
    column: object = None
    type: object = None
    targets: tuple = ()
    it: object = None
    name: str = ""


class Generator(Holes):
    def __init__(self, dice, layout, catalog):
        self.dice, self.layout, self.catalog = dice, layout, catalog
        self.features, self.count, self.scope = [], 0, None

    def draw(self, rule, owner):
        """Some statements, and the features that they stand for. None, if the schema has nothing that fits."""
        self.features, self.scope, self.owner = [], Scope(f"'{owner}'", owner == "A"), owner
        try:
            text = self.rule(rule)
        except Unfit:
            return [], []
        return [re.sub(r"(?<=\S) {2,}(?=[^ '])", " ", it.strip(" ")) for it in text.split(";;")], self.features

    def rule(self, name):
        outer, self.scope = self.scope, copy.copy(self.scope)
        try:
            return self.choice(RULES[name])
        finally:
            self.scope = outer

    def choice(self, choice):
        for _ in range(TRIES):
            before, features = copy.copy(self.scope), len(self.features)
            try:
                return "".join([self.part(part) for part in self.dice.choices(choice.options, choice.weights)[0]])
            except Unfit:
                self.scope, self.features[features:] = before, []
        raise Unfit

    def part(self, part):
        match part:
            case Choice():
                return self.choice(part)
            case Feature(name):
                self.features.append(name)
            case Defect(name):
                if name in OPEN:
                    raise Unfit
            case Hole(name, arguments) if name.startswith("!"):
                getattr(self, f"bind_{name[1:]}")(*arguments)
            case Hole(name, arguments):
                return self.hole(name, *arguments)
            case _:
                return part
        return ""
