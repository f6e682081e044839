"""A holder is back on a disk from before an `apply` that gave it a copy. It never gets that copy again.

Class: promise
Right outcome: its exact read gives all the rows.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("fill")
runpy.run_path(str(Path(__file__).with_name("rolled_back_holder_lacks_filled_rows.py")))
