#!/usr/bin/python3
"""A change drops the only copy of a site's rows, and that site is lost. `retire` shows the copy as the best, and the change then erases it.

Cause: `remains` in crates/tidemark/src/commands/retire/mod.rs cannot know whether the step `settled` is on its way to the copy's site.
It needs that step's pings to be held back, which only the simulator can stage. So this runs the simulated test of the same name, which
`cargo test` has built beside the program. That test passes only while the copy that was shown is gone.
"""
import subprocess
from pathlib import Path
from common import BIN, not_staged, verdict

built = [file for file in Path(BIN).parent.glob("deps/promises-*") if not file.suffix]
if not built:
    not_staged("the simulator's tests have not been built")
newest = max(built, key=lambda file: file.stat().st_mtime)
said = subprocess.run([newest, Path(__file__).stem], capture_output=True, text=True).stdout
if "1 passed" not in said and "did not panic" not in said:
    not_staged(f"the simulated test ended otherwise: {said[-200:]}")
is_lost = "1 passed" in said
verdict(is_lost, f"the copy that was shown is {'lost' if is_lost else 'kept'}")
