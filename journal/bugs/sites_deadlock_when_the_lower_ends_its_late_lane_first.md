# Two sites stood still when the lower one ended its late lane first

**Seen.** `lanes_go_off_and_on_again_under_load_and_nothing_is_refused` failed after a change of timing: both clocks stood for 1.4 s, and bookings got `55T02`.

**Cause.** The upper site still had a late fence, so it kept two lanes, and its late clock stopped short of the lower one's standing fence. The lower
site had one lane again, so it followed that late mark, and could not reach the tide at which to postpone the fence. Only leaving each other behind ended it.

**Fix.** Pings say whether a site has two lanes, and a site keeps its own until those upstream that answer have one.
