#!/usr/bin/python3
"""A site reads a write from a copy that a change drops, and erases that copy. The owner is then lost, before the new holder has the write.

Cause: `waits` in crates/core/src/leader/change/readiness.rs. Broken (P121): retiring a lost port "keeps whatever any survivor has read".
It needs one site's pings to be lost while its stream gets through, which only the simulator can stage. So this runs the simulated test of
the same name, which `cargo test` has built beside the program. That test passes only while the row is lost.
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
verdict(is_lost, f"the row that a survivor had read is {'lost' if is_lost else 'kept'}")
