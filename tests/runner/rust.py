"""Each Rust test as a job of its own, so that no program waits for its slowest."""

import json
import re
import subprocess
from pathlib import Path

from .job import TARGET, Job, Kind

# What Cargo said of the last build.
ARTIFACTS = TARGET / "test-artifacts.json"
# Their tests read no clock.
COMPUTED_CRATES = {"simulator", "model"}


class Test(Job):
    def judge(self, code, output):
        # A name that matches nothing would pass too.
        if code == 0 and not re.search(r"^test result: ok\. 1 passed;", output, re.MULTILINE):
            return "failed", "it was not run"
        return super().judge(code, output)


def build():
    command = 'mkdir -p "${1%/*}" && cargo test --workspace --locked --no-run --message-format json-render-diagnostics >"$1"'
    return Job("build", ["sh", "-c", command, "sh", ARTIFACTS])


def tests():
    """Each is called CRATE/PROGRAM::TEST. The unit tests' PROGRAM is `lib` or `bin`."""
    messages = [json.loads(line) for line in ARTIFACTS.read_text().splitlines()]
    assert messages[-1] == {"reason": "build-finished", "success": True}, "the last build failed"
    for artifact in (it for it in messages if it["reason"] == "compiler-artifact" and it["profile"]["test"]):
        folder, target, path = Path(artifact["manifest_path"]).parent, artifact["target"], artifact["executable"]
        program = target["kind"][0] if target["kind"][0] in ("lib", "bin") else target["name"]
        kind = Kind.COMPUTED if folder.name in COMPUTED_CRATES else Kind.TIMED
        for line in subprocess.check_output([path, "--list", "--format", "terse"], text=True).splitlines():
            name = line.removesuffix(": test")
            yield Test(f"{folder.name}/{program}::{name}", [path, "--exact", name], kind, folder)
