"""A holder is back on a disk from before a handover. An heir that has written nothing never notices.

Class: wrong
Right outcome: its exact read gives all the rows.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("quiet")
runpy.run_path(str(Path(__file__).with_name("rolled_back_holder_lacks_filled_rows.py")))
