# A site went on from a stale disk beside two empty ones

**How it showed.** Two nodes of three started on empty folders. The site went on from the third, without 100 acknowledged rows,
and only logged a warning.

**Cause.** The census waited only if some disk showed a commit that the best log lacked. An empty disk shows nothing.

**Fix.** It waits for the disks or for `--accept-loss` whenever a majority may once have held more than the best log
(`Obstacle::EmptyDisks`). That holds beside a member that stayed up too: it may have been paused or cut off while the others
committed.

**Test.** `a_stale_member_beside_emptied_disks_waits_until_they_are_put_back` and
`tests/defects/disks/two_emptied_disks_lose_writes_unasked.py`. Two tests demanded that a member which stayed up heal such a site
unasked. They now demand that it waits, and has every row once the loss is accepted:
`one_sound_member_is_enough_only_if_the_others_show_that_they_had_no_more_or_an_operator_agrees` and
`a_member_that_stayed_up_with_every_write_heals_its_site_but_beside_empty_disks_only_when_told`. The simulator's operator accepts
the loss only if most logs really are unfilled, and the run must still lose nothing.

**Cost.** Availability: a site that loses most of its logs now needs an operator, even if the node that is left has every write.
A member that has been down since its site was founded counts as one of those, since its disk is empty too.
