# `load` could not move a sequence at a plain site

**Found by** an independent test of the clients.

**How it showed.** With one admin site, the second port's file got `42501` for good.

**Cause.** The admin site was skipped once it was past the ids. The `setval` then fell to a site for which it is a change of the schema.

**Fix.** If another site has yet to draw the last id, an admin site makes the `setval`. Making it there always would be simpler, but could take that site's own counter back.

**Cost.** One more query at each plain site. A file whose last id has been drawn already can still get `42501`, and nothing is sent.

**Test.** `tests/defects/tools/load_cannot_move_sequence_at_plain_site.py`.
