# A replaced machine that comes back shuts the new one out

**Who found it.** An independent reading of the manual's limits.

**How it shows.** A second after the old machine's start, the new one refuses writes, and says that its site's majority is unreachable. The site goes on with the old one, and loses nothing.
We expected the new process to end, as the manual said. It does not, since nothing reaches it any more.

**Cause.** A node sends to a peer on its newest connection, and a leader gives a member's seat to any process that asks.

**Fix.** A greeting names its process. A member refuses a call for messages, in the handshake, if it is connected to another process of that name, the seat's holder answers, and the caller has no later cluster file.
The caller is told, and ends after 64 refusals in a row. Safety still rests on the seats alone.

Two ideas were given up. Keeping both callers needs messages that are addressed by process. Comparing files does not do: `deploy` gives a new address no new number, and with host names the files are the same.

**Cost.** Ten bytes in a greeting, which an earlier release ignores, and one question to the core thread for each member's call. A new machine that is started while the old one is at work is now the one to end.
An old machine still gets in while the new one is down or paused.

**Test.** `tests/defects/disks/old_machine_evicts_its_replacement.py`.
