"""A site gives no verdict when `each` begins, and refuses its part on --resume, after the other has done its own.

Class: promise
Promise: docs/scope.md: such a statement "gets `0A000` at every site, with no effect".
Cause: the parts do not wait for a site that fails, and that site judges by the release that it runs later.
Right outcome: both rows or neither are changed.
"""

from pathlib import Path

from _verdicts import UPDATE, stricter_at_b
from defaults import tidemark, verdict

with stricter_at_b() as (folder, values):
    endpoints = (file := Path(folder, "endpoints.json")).read_text()
    file.write_text(endpoints.replace("user=other", "user=nobody"))
    first = tidemark(folder, "each", UPDATE).stdout
    file.write_text(endpoints)
    tidemark(folder, "each", UPDATE, "--resume", first.split()[1])
    seen = values()
verdict(seen[0] != seen[1], f"the values are {seen}")
