"""The runner must never call a failure a pass, and must keep its promises of room."""

import contextlib
import io
import shutil
import tempfile
import unittest
from pathlib import Path

from . import rust
from .defects import Script
from .job import Job, Kind
from .schedule import RESTAGED_MAX, Schedule


class RunnerTests(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def conclusion(self, jobs):
        """The exit code, and the lines printed."""
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            schedule = Schedule()
            schedule.cores = schedule.cores[:1] * 4
            self.addCleanup(shutil.rmtree, schedule.logs, ignore_errors=True)
            schedule.run(jobs)
            return schedule.conclude(), printed.getvalue().splitlines()

    def shell(self, name, text, **options):
        return Job(name, ["sh", "-c", text], folder=self.folder, **options)

    def script(self, name, lines, code, **options):
        path = self.folder / f"{name}.py"
        path.write_text(f"open({str(path)!r} + '.runs', 'a').write('x'); print({lines!r}); exit({code})")
        return Script(path, "unused", **options)

    def test_each_way_to_fail_is_counted_and_shown(self):
        jobs = [
            self.shell("passes", "true"),
            self.shell("fails", "echo the reason; false", kind=Kind.COMPUTED),
            self.shell("dies", "kill -9 $$", kind=Kind.ALONE),
            self.shell("hangs", "trap 'exit 0' TERM; sleep 600 & wait", seconds_max=1),
            Job("is-missing", [self.folder / "nothing"]),
            rust.Test("matches-nothing", ["echo", "test result: ok. 0 passed; 0 failed"]),
        ]
        code, lines = self.conclusion(jobs)
        self.assertEqual((code, lines[-1]), (1, "1 passed, 5 failed"))
        self.assertIn("the reason", lines)

    def test_weights_are_kept_and_one_runs_alone(self):
        def job(name, others_max, **options):
            return self.shell(
                name, f"touch {name}; sleep 0.2; n=$(ls | wc -l); rm {name}; [ $n -le {others_max + 1} ]", **options
            )

        jobs = [job(f"light{it}", 2) for it in range(7)]
        jobs += [job("alone", 0, kind=Kind.ALONE), job("heavy", 0, weight=99), job("half", 1, weight=2.5)]
        code, lines = self.conclusion(jobs)
        self.assertEqual((code, lines[-1]), (0, "10 passed, 0 failed"))

    def test_only_a_miss_is_staged_again(self):
        for name, lines, code, options, result, runs in [
            ("ok", "OK: a", 0, {}, "passed", 1),
            ("defect", "DEFECT: a", 1, {}, "failed", 1),
            ("crash", "OK: a", 1, {}, "failed", 1),
            ("silent", "", 0, {}, "failed", 1),
            ("miss", "NOT STAGED: a", 2, {}, "failed", 3),
            ("race", "NOT STAGED: a", 2, {"may_miss": True}, "skipped", 3),
            ("both", "DEFECT: a\nNOT STAGED: b", 2, {"may_miss": True}, "failed", 1),
            ("open", "DEFECT: a", 1, {"open_marks": []}, "passed", 1),
            ("fixed", "OK: a", 0, {"open_marks": []}, "failed", 1),
            ("open_race", "OK: a", 0, {"open_marks": ["race"]}, "passed", 1),
        ]:
            _, printed = self.conclusion([self.script(name, lines, code, **options)])
            self.assertEqual(printed[-1], f"{int(result == 'passed')} passed, {int(result == 'failed')} failed", name)
            self.assertEqual((self.folder / f"{name}.py.runs").read_text(), "x" * runs, name)

    def test_only_so_many_are_staged_again(self):
        _, lines = self.conclusion([self.script(f"s{it}", "NOT STAGED: a", 2) for it in range(RESTAGED_MAX + 2)])
        self.assertEqual(lines[-1], f"0 passed, {RESTAGED_MAX + 2} failed")
        self.assertEqual(sorted(len(it.read_text()) for it in self.folder.glob("*.runs")), [1, 1] + [3] * RESTAGED_MAX)
