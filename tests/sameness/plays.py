"""An episode on a new cluster: drawn from a seed, or sent again from its script. And the shrinking of one that fails."""

import itertools
import json
import re
from collections import Counter
from dataclasses import asdict, dataclass, field, replace

import features
import servers
from client import Failure
from episodes import Author
from exits import Exits
from twins import Parted, twins
from ways import Transaction


@dataclass
class Test:
    # CI takes these in order, until it has reached the floors.
    seeds: str
    # Seeds take these in turn.
    layouts: list
    draw: object
    # The least that CI's seeds must come to, so that refusals cannot make a test empty.
    floors: dict

    def lacks(self, counts):
        return [f"{counts[name]} {name}, of at least {floor}" for name, floor in self.floors.items() if counts[name] < floor]


AGREED, FORWARDED = "statements that agreed, with no error", "transactions that committed, sent from another port"
WAYS_OUT = [
    "a subscriber",
    "restore FOLDER",
    "restore URL",
    "restore --table",
    "pg_dump into PostgreSQL",
    "import",
    "an heir, saved",
]
TESTS = {
    "ways": Test("1-8", ["partners"], lambda author, _: author.of_ways(150), {AGREED: 2000, FORWARDED: 200, "repeats": 200}),
    "migrations": Test(
        "1-10", ["alone", "partners"], lambda author, _: author.of_migrations(50), {AGREED: 1400, "queries of audits": 4000}
    ),
    "features": Test("1", ["alone"], lambda author, _: features.tour(author), {"features": 1}),
    "exits": Test(
        "1-5",
        ["scattered", "partners"],
        lambda author, play: author.of_exits(10, play.is_saved, play.has_faults),
        {AGREED: 850} | {f"ways out: {way}": 1 for way in WAYS_OUT},
    ),
}


@dataclass
class Play:
    test: str
    seed: int
    has_faults: bool = False
    script: list = field(default_factory=list)

    @property
    def is_saved(self):
        """Whether its cluster has a continuous backup."""
        return self.test == "exits" and self.seed % 3 != 0

    def run(self, program, server, counts, without=None):
        """The failure, if any. The script then ends with the last transaction that was sent."""
        test, given, self.script = TESTS[self.test], self.script, []
        layout = servers.LAYOUTS[test.layouts[self.seed % len(test.layouts)]]
        toml = layout.toml(nodes=3 if self.has_faults else 1)
        with (
            servers.cluster(program, toml, self.is_saved) as cluster,
            twins(cluster, server, layout, counts) as pair,
            Exits(pair, server) as exits,
        ):
            try:
                for transaction in given or test.draw(Author(pair, self.seed, without), self):
                    if transaction.statements and not (without and re.search(without, transaction.statements[0])):
                        self.script.append(transaction)
                        exits.play(transaction)
            except Parted:
                counts["episodes that ended early"] += 1
            except Failure as failure:
                return str(failure)
        return None

    def save(self, path):
        path.write_text(json.dumps(asdict(self), indent=1, ensure_ascii=False))

    @staticmethod
    def load(path):
        found = json.loads(path.read_text())
        return Play(found["test"], found["seed"], found.get("has_faults", False), [Transaction(**it) for it in found["script"]])


def shrink(play, failure, program, server, path):
    """Leaves out transactions, and then statements and ways, while the failure's first line stays."""

    def still_fails(script):
        nonlocal play, failure
        trial = replace(play, script=script)
        found = script and trial.run(program, server, Counter())
        if is_same := bool(found) and found.split("\n")[0][:60] == failure.split("\n")[0][:60]:
            play, failure = trial, found
            play.save(path)
        return is_same

    for kinds in (["audit"], ["write"]):
        still_fails([it for it in play.script[:-1] if it.kind not in kinds] + play.script[-1:])
    # From the end, since what comes later depends on what came before.
    size = len(play.script)
    while size > 1:
        size, end = (size + 1) // 2, len(play.script) - 1
        while end > 0:
            start = max(end - size, 0)
            still_fails(play.script[:start] + play.script[end:])
            end = min(start, len(play.script) - 1)
    for place in range(len(play.script)):

        def change(place=place, **changes):
            changed = place < len(play.script) and replace(play.script[place], **changes)
            return (
                changed
                and changed != play.script[place]
                and still_fails([*play.script[:place], changed, *play.script[place + 1 :]])
            )

        if place >= len(play.script):
            break
        plain = {"port": play.script[place].owner, "role": "", "settings": [], "naming": "", "repeats": "", "goes_on": False}
        change(**plain, form="string") or change(settings=[]) or change(naming="", repeats="")
        for left_out in reversed(range(len(play.script[place].statements))):
            statements = play.script[min(place, len(play.script) - 1)].statements
            if len(statements) > 1:
                change(statements=statements[:left_out] + statements[left_out + 1 :])
    # The steps of the last transaction's blocks of PL/pgSQL.
    for size, place in itertools.product((8, 4, 3, 2, 1, 1), range(len(play.script[-1].statements))):
        for start in reversed(range("".join(play.script[-1].statements[place : place + 1]).count("; "))):
            statements = list(play.script[-1].statements)
            if len(steps := "".join(statements[place : place + 1]).split("; ")) > start + size + 1:
                statements[place] = "; ".join(steps[: start + 1] + steps[start + 1 + size :])
                still_fails([*play.script[:-1], replace(play.script[-1], statements=statements)])
    return play, failure
