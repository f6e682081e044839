# `each` moved rows by a cast of the owner

**Found by** an independent test of the clients.

**How it showed.** `SET port = port::varchar(2), price = price + 10` moved a row from SGSIN to the group SG, where another part raised it again.

**Cause.** [The check](each_updates_moved_row_twice.md) that the owner is kept looked through every cast.

**Fix.** It looks only through a fit that cannot cut, and one cast. Two could lead through another type.

**Cost.** An explicit `varchar(n)` on the owner is refused even if every name fits.

**Test.** `tests/defects/tools/each_moves_rows_by_cast_of_owner.py`.
