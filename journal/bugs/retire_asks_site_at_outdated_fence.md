# `retire` and `apply` kept asking a site that had to refuse

**How it showed.** Seed 330104020 with `--reshape --retire`, whose operator chooses a coordinator as the commands do. A minute after the heal the lost site had not been removed. It was later [staged on real processes](site_stays_at_replaced_fence.md) too.

**Cause.** A change fell back from the fence and was replaced. One site heard of neither, and the new change's coordinator was then lost. Only a coordinator tells of its change, so that site stayed at the old
fence, where it may begin nothing. The commands asked the first site in the order that serves. If that was this one, both the undoing and the removal were refused, however often they were run.

**Fix.** They prefer a site that knows of the last change (`choose_coordinator` in `commands/apply/progress.rs`). Its change then reaches the other, and replaces the old one there.
Such a site now also [leaves that fence by itself](site_stays_at_replaced_fence.md), which is needed if it is the only admin site left.

**Test.** `a_site_that_has_not_heard_of_the_last_change_is_asked_only_if_no_other_serves`, beside that function. With the same choice the seed passes.

**Cost.** None.
