"""Runs jobs, as many at once as the machine has room for, and reports them."""

import collections
import contextlib
import itertools
import signal
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from .job import Kind
from .machine import usable_cores

# More misses than this are no accident of timing, and staging each again would take too long.
RESTAGED_MAX = 12
OUTPUT_CHARACTERS_MAX = 12_000


class Schedule:
    def __init__(self, jobs_max=None):
        """With `jobs_max`, that many timed jobs run at once, whatever they weigh."""
        self.cores, self.jobs_max = usable_cores(), jobs_max
        self.logs, self.numbers = Path(tempfile.mkdtemp(prefix="tidemark-tests-")), itertools.count()
        self.waiters, self.running = ThreadPoolExecutor(1024), {}
        self.outcomes, self.failures, self.missed, self.restaged = {}, [], [], []
        self.began, self.steps = time.monotonic(), []
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        print(f"{len(self.cores)} cores. Output goes to {self.logs}", flush=True)

    def run(self, jobs):
        with self.step("the queue"):
            self.share([job for job in jobs if job.kind != Kind.ALONE])
        with self.step("those that run alone"):
            for job in jobs:
                if job.kind == Kind.ALONE:
                    self.run_together([job])
        with self.step("staging again"):
            while self.missed:
                self.run_together([self.missed.pop(0)])

    @contextlib.contextmanager
    def step(self, name):
        began = time.monotonic()
        try:
            yield
        finally:
            for job, _ in self.running.values():
                job.process.terminate()
        if (seconds := time.monotonic() - began) >= 1:
            self.steps.append(f"{name} took {seconds:.0f} s")
            print(self.steps[-1], flush=True)

    def run_together(self, jobs):
        for job in jobs:
            self.start(job, self.cores if job.kind == Kind.COMPUTED else ())
        while self.running:
            self.collect()

    def share(self, jobs):
        """No job passes a longer one of its kind, so a heavy one cannot starve."""
        jobs = sorted(jobs, key=lambda job: -job.seconds)
        timed, computed = (collections.deque(job for job in jobs if job.kind == kind) for kind in (Kind.TIMED, Kind.COMPUTED))
        while timed or computed or self.running:
            while timed and self.has_room_for(timed[0]):
                self.start(timed.popleft())
            # On average the timed jobs leave half of the cores idle.
            spare = self.cores[len(self.cores) // 2 :] if self.now(Kind.TIMED) else self.cores
            while computed and len(self.now(Kind.COMPUTED)) < len(spare):
                self.start(computed.popleft(), spare)
            self.collect()

    def now(self, kind):
        return [job for job, _ in self.running.values() if job.kind == kind]

    def has_room_for(self, job):
        others = self.now(Kind.TIMED)
        if self.jobs_max:
            return len(others) < self.jobs_max
        return not others or job.weight + sum(other.weight for other in others) <= len(self.cores) - 0.5

    def start(self, job, idle_cores=()):
        log = self.logs / f"{job.name.replace('/', '.')[:200]}.{next(self.numbers)}.log"
        job.start(log, idle_cores)
        self.running[self.waiters.submit(job.finish, log)] = job, log

    def collect(self):
        for future in wait(self.running, return_when=FIRST_COMPLETED).done:
            (job, log), outcome = self.running.pop(future), future.result()
            if outcome.result == "missed":
                if job not in self.restaged and len(self.restaged) < RESTAGED_MAX:
                    self.restaged.append(job)
                if job in self.restaged:
                    job.misses += 1
                    self.missed.append(job)
                else:
                    outcome.result = job.result_if_never_staged
            self.note(job, outcome, log)

    def note(self, job, outcome, log):
        self.outcomes[job.name] = outcome
        if outcome.result != "passed" or outcome.remark or outcome.seconds >= 1:
            remark = outcome.remark and f": {outcome.remark[:200]}"
            print(f"{outcome.result:7} {outcome.seconds:4.0f} s  {job.name}{remark}", flush=True)
        outcome.output = outcome.output[-OUTPUT_CHARACTERS_MAX:]
        if outcome.result == "failed":
            self.failures.append((job.name, log))
        elif outcome.result == "missed":
            print(outcome.output, flush=True)
        elif outcome.result == "passed":
            log.unlink()

    def conclude(self):
        """Prints each failure's output, and the totals last. Returns the exit code."""
        for name, log in self.failures:
            print(f"\n---- {name} failed. The end of {log}:\n{self.outcomes[name].output}")
        print(*self.steps, f"all took {time.monotonic() - self.began:.0f} s", sep="\n")
        if self.restaged:
            print(f"staged more than once: {' '.join(job.name for job in self.restaged)}")
        results = collections.defaultdict(list)
        for name, outcome in self.outcomes.items():
            results[outcome.result].append(name)
        for result in ("skipped", "failed"):
            for name in results[result]:
                print(f"{result}: {name}")
        print(f"{len(results['passed'])} passed, {len(results['failed'])} failed", flush=True)
        with contextlib.suppress(OSError):
            self.logs.rmdir()
        return 1 if self.failures else 0
