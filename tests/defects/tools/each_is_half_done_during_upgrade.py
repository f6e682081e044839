"""While the sites judge differently, `each` commits at one and gets 0A000 at the other, and --resume can never finish it.

Class: promise
Promise: docs/scope.md: such a statement "gets `0A000` at every site, with no effect".
Cause: each node judges for itself, and the tool sent the parts without first asking all for their verdict.
Right outcome: 0A000, and neither row is changed, also by --resume.
"""

from _verdicts import UPDATE, stricter_at_b
from defaults import tidemark, verdict

with stricter_at_b() as (folder, values):
    first = tidemark(folder, "each", UPDATE).stdout
    tidemark(folder, "each", UPDATE, "--resume", first.split()[1])
    seen = values()
verdict(seen != [1, 1] or "0A000" not in first, f"the values are {seen}: {first}")
