"""The scripts of known defects as jobs. tests/defects/README.md has the rules by which they are judged."""

import os
import re
import sys

from .job import ROOT, Job, Kind, lines_of

FOLDER = ROOT / "tests/defects"
KNOWN_ISSUES = ("README.md", "docs/known-issues.md")
SECONDS_MAX = 900
ATTEMPTS_MAX = 3


class Script(Job):
    def __init__(self, path, program, *, is_alone=False, may_miss=False, open_marks=None):
        """`open_marks` are the words after its name in open.txt, if it is there."""
        super().__init__(
            f"defects/{path.parent.name}/{path.stem}",
            ["/usr/bin/python3", "-B", path],
            Kind.ALONE if is_alone else Kind.TIMED,
            environment={"PYTHONPATH": str(FOLDER), "TIDEMARK": os.path.abspath(program)},
            seconds_max=SECONDS_MAX,
        )
        self.open_marks, self.result_if_never_staged = open_marks, "skipped" if may_miss else "failed"

    def judge(self, code, output):
        verdicts = re.findall(r"^(OK|DEFECT|NOT STAGED): (.*)", output, re.MULTILINE)
        word, seen = verdicts[-1] if verdicts and (verdicts[-1][0] == "OK") == (code == 0) else ("CRASHED", f"exit code {code}")
        if word == "NOT STAGED":
            # What one of its threads has found stands, whatever another then misses.
            word, seen = next((verdict for verdict in verdicts if verdict[0] == "DEFECT"), (word, seen))
        return self.result_of(word), f"{word}{', and listed in open.txt' * (self.open_marks is not None)}: {seen}"

    def result_of(self, word):
        if word == "NOT STAGED":
            return "missed" if self.misses + 1 < ATTEMPTS_MAX else self.result_if_never_staged
        if self.open_marks is None:
            return "passed" if word == "OK" else "failed"
        return "passed" if word == "DEFECT" or word == "OK" and "race" in self.open_marks else "failed"


def scripts(program):
    open_bugs, alone, races = listed("open.txt"), listed("alone.txt"), listed("races.txt")
    paths = sorted(FOLDER.glob("*/*.py"))
    known_issues = "".join((ROOT / page).read_text() for page in KNOWN_ISSUES)
    if unknown := (open_bugs | alone | races).keys() - {path.stem for path in paths}:
        sys.exit(f"these are listed, but have no script: {sorted(unknown)}")
    if unmentioned := [name for name in open_bugs if f"`{name}`" not in known_issues]:
        sys.exit(f"these are open, but in neither of {KNOWN_ISSUES}: {unmentioned}")
    if unguarded := [name for name, test in races.items() if not has_test(*test)]:
        sys.exit(f"these are in races.txt, but the deterministic test beside them is not there: {unguarded}")
    return [
        Script(path, program, is_alone=path.stem in alone, may_miss=path.stem in races, open_marks=open_bugs.get(path.stem))
        for path in paths
    ]


def listed(name):
    """Each script's name, and the words after it."""
    return {words[0]: words[1:] for words in lines_of(FOLDER / name)}


def has_test(path="", name=""):
    file = ROOT / path
    return file.is_file() and f"fn {name}(" in file.read_text()
