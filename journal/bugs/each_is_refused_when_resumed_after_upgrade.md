# `each` is refused when it is resumed after an upgrade

**Found by** a review of [the fix that asks every node first](each_is_half_done_during_upgrade.md).

**How it showed.** One site did its part while the tool could not log in at a stricter one. That site answered `--resume` with `0A000`.

**Cause.** The parts do not wait for a site that fails, and the earlier release accepts statements that this one refuses.

**Fix.** None yet. Demanding every site's verdict would stop plain runs beside a port that is away, and would not help a run that began before any
node was upgraded. Running the refused part could give the wrong rows that the refusal prevents.

**Cost.** None.

**Test.** `tests/defects/tools/each_is_refused_when_resumed_after_upgrade.py`, which is expected to fail. A search path stands in for the two releases.
