# A retired port that woke went on selling

**How it showed.** A frozen port was retired as lost. When it woke, with every link sound, it sold a slot that its heir sold too.

**Cause.** Only a handshake tells a node that its site is retired, and the survivors kept their connections to it open.

**Fix.** A node closes its connections to a site when it applies that site's removal, and takes no new ones. The retired node dials again, is told, and exits with status 3. It believes only the `admin_sites`, so if another site tells it, it dials those.

**Test.** `a_frozen_site_that_was_retired_as_lost_stops_when_it_wakes` in `crates/tidemark/tests/sessions/retirement.rs`.

**Cost.** None known. A port can still acknowledge writes for the few round trips of that handshake, and for as long as it reaches no admin site. `--yes` remains the operator's word that it has been stopped.
