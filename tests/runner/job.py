"""One test, lint or build: a command, how its end is judged, and how it may share the machine."""

import enum
import os
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")


class Kind(enum.Enum):
    # It may watch a clock, so it needs cores when it wants them.
    TIMED = enum.auto()
    # Its result is the same however slowly it runs.
    COMPUTED = enum.auto()
    # It has the machine to itself.
    ALONE = enum.auto()


@dataclass
class Outcome:
    # "passed", "failed", "skipped", or "missed" if it did not stage its fault and may try again.
    result: str
    remark: str
    output: str
    seconds: float
    cpu_seconds: float


@dataclass(eq=False)
class Job:
    name: str
    command: list
    kind: Kind = Kind.TIMED
    folder: Path = ROOT
    environment: dict = field(default_factory=dict)
    # Only to end a hang.
    seconds_max: int = 3 * 3600
    # Until it has been measured, it starts early and counts as fairly heavy.
    seconds: float = 60
    weight: float = 1
    misses: int = 0
    process: subprocess.Popen | None = None

    def judge(self, code, output):
        """The result, and a remark."""
        return ("passed", "") if code == 0 else ("failed", f"exit code {code}")

    def start(self, log, idle_cores=()):
        """With `idle_cores`, it keeps to those, and gives way to everything else."""
        watcher = [sys.executable, "-IS", Path(__file__).with_name("watcher.py"), log, self.seconds_max]
        self.process = subprocess.Popen(
            [str(word) for word in (*watcher, ",".join(map(str, idle_cores)), *self.command)],
            cwd=self.folder,
            env=os.environ | self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
        )

    def finish(self, log):
        report = self.process.communicate()[0].split()
        output = log.read_text(errors="replace") if log.exists() else ""
        if not report:
            return Outcome("failed", "it could not be run", output, 0, 0)
        code, seconds, cpu_seconds = map(float, report)
        return Outcome(*self.judge(int(code), output), output, seconds, cpu_seconds)


def lines_of(path):
    """The words of each line of a list, without comments."""
    lines = (line.partition("#")[0].split() for line in path.read_text().splitlines())
    return [words for words in lines if words]
