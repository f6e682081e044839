# A site on a disk that was two elections old never heard its holder

**Who found it.** An independent test of [the fix that has a restarted site ask its holders](rolled_back_site_serves_before_asking.md).

**How it showed.** A was restarted twice after its disk was copied. Back on the copy, it sold a slot again and ran on, and `status` said that B could not be reached.

**Cause.** B drops pings of a term below the last that it has heard, so its replies were for a later leader. A looked at progress only in a reply for its own term, and gave B up as silent. The earlier test had one restart, after which the terms are equal.

**Fix.** A leader checks every report of its own stream, whichever leader it answers (`Sender::check_progress`). As before, the stamp must be right, and the leader stops only if it can still commit, so one that has been replaced does not.
A holder that drops a ping from a site that has gone quiet sends a ping, since it may have no other reason to.

**Cost.** Those pings. No format changes.

**Test.** `tests/defects/disks/holder_ignores_site_on_older_term.py`.
