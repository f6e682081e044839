# A site with an old disk and an old file ignored a port that had been added since

**Who found it.** Reading the fix of [the same case with a new file](old_disk_ignores_added_port.md).

**How it showed.** A's only disk and its cluster file were from before B was added. A sold a slot again, and ran on. With a third port that A knew, it stopped in time.

**Cause.** Nothing on A's machine has B's name or address. A cannot call it, and the handshake turned B's calls away.

**Fix.** A dialer's greeting says how much of the listener's stream it has (`Keepsake`). An unknown caller is still turned away, but if it proves the secret and has more than the site's log, the site stops.
With certificates it must also show the site's own stamp, so a node that has been taken over cannot make that up. A port that is about to join has nothing to show.
A restarted site that knows of no other waits 1.35 s for such a call, as others wait for a silent site.

We had thought that no wait could help, since the call may come at any time. But the same holds for a known site that is cut off, and a port that is in reach dials about three times a second.

**Cost.** One optional field, in format 11. A cluster of one site serves 1.35 s later after all its nodes have restarted. If the port's call takes longer than that, the site serves until it comes.

**Test.** `tests/defects/disks/old_disk_and_file_ignore_added_port.py`, and `a_strangers_keepsake_counts_only_with_the_secret` in `server/src/peer/handshake.rs`.

**It came back once.** When a leader began to send before it applies, that second flush dialed without the keepsake, and was always the first to dial. The script caught it. Both now dial through one function.
