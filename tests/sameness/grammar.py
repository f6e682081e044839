"""Reads the rules in grammar/, whose README has the notation."""

import re
from dataclasses import dataclass
from pathlib import Path

TOKEN = re.compile(r"(\[\[|\]\](?!\])| \| |\{[!a-z][a-z_. ]*\}|@[A-Z]\w+::\w+ ?|~[a-z_]+ ?)")


@dataclass
class Hole:
    name: str
    arguments: list


@dataclass
class Feature:
    """A variant in the parser's trees, which what is drawn here stands for."""

    name: str


@dataclass
class Defect:
    """A script in tests/defects. While that is open, what has this mark is not drawn."""

    name: str


@dataclass
class Choice:
    options: list
    weights: list


def parse(text):
    """A list of strings, holes, marks and choices."""
    open_choices = [[[]]]
    for place, token in enumerate(TOKEN.split(text)):
        parts = open_choices[-1][-1]
        if place % 2 == 0:
            parts += [token] * bool(token)
        elif token == "[[":
            open_choices.append([[]])
        elif token == " | ":
            assert len(open_choices) > 1, f"a bar outside brackets in: {text}"
            open_choices[-1].append([])
        elif token == "]]":
            options = open_choices.pop()
            options += [[]] * (len(options) == 1)
            open_choices[-1][-1].append(Choice(options, [1] * len(options)))
        elif token[0] == "{":
            name, *arguments = token[1:-1].split()
            parts.append(Hole(name, arguments))
        else:
            parts.append((Feature if token[0] == "@" else Defect)(token[1:].strip()))
    assert len(open_choices) == 1, f"brackets that are not closed in: {text}"
    return open_choices[0][0]


def read():
    rules = {}
    for path in sorted(Path(__file__).with_name("grammar").glob("*.txt")):
        text = re.sub(r"\n {8,}", " ", re.sub(r"(?m)^ *#.*\n", "", path.read_text()))
        for line in filter(None, text.splitlines()):
            if not line.startswith(" "):
                name, _, line = line.partition(":")
                assert name not in rules, f"two rules are called {name}"
                rule = rules[name] = Choice([], [])
            if line := line.strip():
                weight, line = re.fullmatch(r"(?:([\d.]+)\* )?(.*)", line).groups()
                rule.options.append(parse(line))
                rule.weights.append(float(weight or 1))
    return rules


RULES = read()
