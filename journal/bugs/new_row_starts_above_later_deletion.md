# A new row's version counted a deletion that comes later

**Found by.** `verify --beside`, once in 448,120 checks among 100 ports. An independent test then staged it seven times in ten.

**How it showed.** A new row had version 3, although the first deletion from that table and owner stood 0.2 s later in the serial order, in the other lane. It was never too low.

**Cause.** The frontier kept the highest deleted version with no position. An early deletion is logged ahead of the late clock, so a late insert that ran after it started above it.

**Fix.** The frontier also keeps the position of a fragment's first deletion, while that is ahead of the present. A row that is inserted before it starts at 1. That is all that the manual promises: after any deletion a row may start anywhere above the versions deleted so far. We had thought that every deletion would need a position.

**Cost.** One more look-up for each deletion that is applied, and for each new row. The field is new in the saved state, and d35c3701 skips it.

**Test.** `tests/defects/bookings/new_row_starts_above_later_deletion.py`.
