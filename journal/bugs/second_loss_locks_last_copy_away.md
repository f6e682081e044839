# After a second loss, a dropped copy or a filled heir could not show its sealed rows

**How it showed.** From reading, and then with real processes. A was lost during a change, and C before A's rows had been gathered. B had the last copy, as A's filled heir or as a copy that the change was dropping.
An administrator's read there got `55T02` or `55T03`.

**Cause.** [Sealed rows could be read](second_loss_locks_sealed_rows_away.md) only at the loss's holders, and B was not one.

**Fix.** `may_salvage` also allows a filled heir, and a leftover whose site had not settled.

**Test.** `tests/defects/placement/second_loss_locks_last_copy_away.py`.

**Cost.** None known. [An idle port](second_loss_locks_idle_port_away.md) was mended later.
