# A thin line keeps a returning port out

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** 4 MB that need 8 s at 4 Mbit/s had not arrived after 60 s, while the line carried 30 MB.

**Cause:** pings queued behind 8 MiB of stream, so the port seemed quiet, and each new detour sent all of that again.

**Fix:** the stream is paced by its line, and a backlog holds off detours. See [Bad lines](../bad-lines.md).

**Test:** `tests/defects/lines/thin_line_keeps_returning_port_out.py`, and `a_port_that_returns_over_a_thin_line_is_sent_its_backlog_once_and_stays_in_reach` in `simulator/tests/promises/bad_lines.rs`.
