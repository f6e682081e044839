# One start with a fast clock moved every site's time for good

**How it showed.** B starts with its clock a year ahead while A is down. Once both ran, A's positions were a year ahead too, also after B's clock was right. No answer was wrong.

**Cause.** Alone, a site cannot tell a wrong clock from a year's downtime, and it had to choose, since it took writes.

**Fix.** [It takes none now](../whole-restarts.md). That was not enough, as we first guessed: its marks still moved to the wrong time. So its leader goes on from where the site's clock stopped, and says in its pings
that this is provisional (`core/src/network_time.rs`). It takes the time of any site that has kept running. Two that have both restarted take the earlier of their wall clocks, unless that is before their own last position.
Lags are measured by the wall clock meanwhile, so reads warn of the downtime.

Not to lead at all until a reading came would have been less code, but the site could then have answered no read, nor said why.

**What is left.** `tidemark resume` vouches for the clock too, and so does a cluster of one site. Two sites whose clocks are both ahead agree on that. A clock that is slow by less than the downtime sets the time back by as much.

**Tests.** `tests/defects/core/fast_clock_moves_time_for_good.py`, and `simulator/tests/promises/clocks.rs`.
