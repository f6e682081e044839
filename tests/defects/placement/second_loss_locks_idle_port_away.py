#!/usr/bin/python3
"""B hands over to A, which is lost at the switch. C is lost before the rows have been gathered. B has them all, and serves no client.

Cause: an idle site refuses every read (`readable` in crates/core/src/run/mod.rs). Correct: an administrator can export the rows.
"""
import runpy, sys
from pathlib import Path

sys.argv[1:] = ["idle"]
runpy.run_path(str(Path(__file__).with_name("second_loss_locks_last_copy_away.py")))
