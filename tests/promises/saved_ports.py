"""P161 to P163: the trials of lost_ports.py, while every site saves to a continuous backup, which `retire` is given.

- No row is lost that was acknowledged 5 s before its port was, whether or not it had a copy.
- A restore to a random position equals the record there, at every copy: rows, deletions and the schema.
- A position is refused only near a loss or a handover. With `--without`, all that the other ports wrote is there.
- The end of the trial can be restored.

In a debug build, TIDEMARK_ARCHIVE_MISTAKE=TakeLogForComplete must make it fail.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from lost_ports import ANCHORS, TABLES, Trial, holders_of, main, options

LOSS_SECONDS_MAX = 5
RESTORES = 10


class SavedTrial(Trial):
    def __init__(self, seed):
        super().__init__(seed)
        self.store, self.lost_at = tempfile.TemporaryDirectory(), {}
        self.url = f"file://{self.store.name}"
        self.retire_options = "--backup", self.url

    def draw_file(self):
        return super().draw_file() + f"[backup]\nto = '{self.url}'\nevery = '300ms'\nbase_every = '4s'\n"

    def insertion(self, table, owner, id):
        """One more row, below zero, stands for the last write. So a lost deletion or a wrong order shows."""
        return f"DELETE FROM {table} WHERE o = '{owner}' AND id < 0; {super().insertion(table, owner, id)}, ('{owner}', -{id})"

    def lose(self, dice):
        if self.lost and not self.is_struck.is_set():
            time.sleep(dice.choice([0, LOSS_SECONDS_MAX + 3]))
        at = time.monotonic() - self.began
        super().lose(dice)
        self.lost_at[self.lost[-1]] = at

    def may_be_unsaved(self, write):
        return write["at"] > self.lost_at.get(write["site"], min(self.lost_at.values())) - LOSS_SECONDS_MAX

    def account_for(self, write, *rest):
        fate = super().account_for(write, *rest)
        return "SAVED AND LOST" if fate == "declared incomplete" and not self.may_be_unsaved(write) else fate

    def tidemark(self, *words, by=None, is_noted=True):
        done = subprocess.run([by or self.program, *words], capture_output=True, text=True, check=False)
        if is_noted:
            self.note(f"$ {' '.join(words)}\n{done.stdout}{done.stderr}")
        return done.returncode == 0, done.stdout + done.stderr

    @contextlib.contextmanager
    def restored(self, position, without):
        """Yields what `restore` said, and the new cluster's file unless it refused. Meanwhile `self.sites` are that cluster's."""
        with tempfile.TemporaryDirectory() as folder:
            words = ["--until", position, "--no-start", "--dir", folder, *(f"--without={site}" for site in without)]
            said, file = self.tidemark("restore", self.url, *words)[1], Path(folder, "resolved-cluster.toml")
            if not file.exists():
                yield said, None
                return
            live = self.sites
            try:
                up = ["up", "--dir", folder, "--detach", "--new-ports", "--memory", "64", "--stop-with", str(os.getpid())]
                subprocess.run([self.program, *up], check=True, capture_output=True)
                self.sites = json.loads(Path(folder, "endpoints.json").read_text())["sites"]
                yield said, tomllib.loads(file.read_text())
            finally:
                self.sites = live
                self.tidemark("down", "--dir", folder)

    def differences(self, position, file, is_closed, without, final):
        gone = set(self.lost) - file["sites"].keys()
        serving = [site for site in file["sites"] if site not in file.get("retired", {})]
        rows = {}
        for table, owner in itertools.product(TABLES, ANCHORS):
            for site in holders_of(file, table, owner):
                text = f"SET tidemark.use_unaccepted_rows = on; SELECT id FROM {table} WHERE o = '{owner}'"
                ids = {int(id) for (id,) in self.eventually(site, text)}
                if ids != rows.setdefault((table, owner), ids):
                    yield f"the copy of {table}/{owner} at {site} differs"
        there = collections.defaultdict(list)
        for write in self.writes:
            id, owner = write["id"], write["owner"]
            found = {table: id in rows[table, owner] for table in write["tables"]}
            if len(set(found.values())) > 1 and not gone and not without:
                yield f"it has part of {write}"
            for table, is_there in found.items():
                there[table, owner] += [write] * is_there
                is_due = write["outcome"] == "acknowledged" and write["position"] <= position
                is_kept = id in final[table, owner]
                may_lack = gone and (is_closed or not is_kept) or write["site"] in without and self.may_be_unsaved(write)
                if is_due and not is_there and not may_lack:
                    yield f"{table} lacks {write}"
                if is_there and not is_due and write["outcome"] != "unknown":
                    yield f"{table} has {write}"
                if is_there and not is_kept and gone == set(self.lost) and not is_closed:
                    yield f"{table} has what the retirement gave up: {write}"
        for (table, owner), writes in there.items():
            last = max(writes, key=lambda it: it.get("position", ""), default=None)
            marks = [-id for id in rows[table, owner] if id < 0]
            allowed = [[it["id"]] for it in writes if it is last or "position" not in it] or [[]]
            if marks not in allowed and not is_closed:
                yield f"the last write of {table}/{owner} shows as {marks}, and not as one of {allowed}"
        for site in serving:
            query = "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public'"
            columns = {name for (name,) in self.eventually(site, query)}
            for it in self.migrations:
                if it["outcome"] != "unknown" and (it["name"] in columns) != (it.get("position", "~") <= position):
                    yield f"the catalog at {site} belies {it}"

    def compare(self, write, final, without=()):
        """What became of a restore to that write's position."""
        with self.restored(write["position"], without) as (said, file):
            if file:
                found = list(self.differences(write["position"], file, "must be accepted" in said, without, final))
                self.wrong += [f"restored to {write['position']} {without}: {len(found)} times like: {it}" for it in found[:1]]
                return "restored without a port" if without else "restored"
        named = re.search(r"(\w) has saved (its writes only|nothing)", said)
        if named and named[1] in set(self.lost) - set(without) and write["at"] > self.lost_at[named[1]] - LOSS_SECONDS_MAX:
            return self.compare(write, final, (*without, named[1]))
        is_near_removal = self.handover or write["at"] > min(self.lost_at.values()) - LOSS_SECONDS_MAX
        if not is_near_removal or "since the removal of" not in said and not (named and named[1] in (self.handover or "")[:1]):
            self.wrong.append(f"{write} cannot be restored {without}: {said}")
        return "refused at a removal"

    def judge(self, rows, columns):
        counts, dice = collections.Counter(super().judge(rows, columns)), random.Random(self.seed)
        site, deadline = next(iter(self.in_force()["sites"])), time.monotonic() + 60
        least = self.eventually(site, "SELECT WHERE false; SHOW tidemark.position")[0][0]
        while True:
            is_whole, said = self.tidemark("restore", self.url, "--check")
            if is_whole and (end := re.search(r"as of (\S+)", said)[1]) >= least:
                break
            if time.monotonic() > deadline:
                self.wrong.append(f"the end cannot be restored: {said}")
                return counts
            time.sleep(0.5)
        self.tidemark("down", "--dir", self.folder)
        acknowledged = [it for it in self.writes + self.migrations if "position" in it]
        for write in [*dice.sample(acknowledged, RESTORES), dict(position=end, at=0)]:
            counts[self.compare(write, rows)] += 1
        return dict(counts)

    def run(self):
        with self.store:
            counts = super().run()
            if self.wrong:
                shutil.copytree(self.store.name, f"{options.out}.{self.seed}.backup", dirs_exist_ok=True)
        return counts


if __name__ == "__main__":
    main(SavedTrial, argparse.ArgumentParser(description=__doc__))
