# A port on a slower line never reconnects

Class: outage

**Found by:** an independent trial of real TCP over shaped lines, and of stock drivers.

**How it showed:** a line dropped for 3 s and came back 300 ms slower. Every write that needed the port got `55T01` from then on.

**Cause:** a call had 1 s and four *planned* round trips, and takes four real ones.

**Fix:** a dial waits 8 s for the peer's kernel and 10 s for the handshake, and TCP's timeouts follow the measured round trip. See [Bad lines](../bad-lines.md).

**Test:** `tests/defects/lines/port_on_slower_line_never_reconnects.py`.
