# `each` is refused when it is resumed after an upgrade

**Found by** a review of [the fix that asks every node first](each_is_half_done_during_upgrade.md).

**How it showed.** One site did its part while the tool could not log in at a stricter one. That site answered `--resume` with `0A000`.

**Cause.** The parts do not wait for a site that fails, and the earlier release accepts statements that this one refuses.

**Fix.** The run begins beside a silent site only if a node of this release has accepted the statement for the same role. Demanding every site's
verdict would stop plain runs beside a port that is away.

One case has no fix: every site answers, all run the earlier release, and a part then fails and is resumed after the upgrade. No node could have given the
later verdict in time, and running the refused part could give the wrong rows that the refusal prevents. The changelog says to finish runs first.

**Cost.** The new program refuses a run beside a port that is away until one node has been upgraded. Each node is asked twice, since an exact read may not be
answered while a site is away.

**Test.** `tests/defects/tools/each_is_refused_when_resumed_after_upgrade.py`. A search path stands in for the two releases.
