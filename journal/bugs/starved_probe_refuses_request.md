# A request was blamed for its probe's wait for a core

**Found by** [overloading a site on one core](../overload-on-one-core.md).

**How it showed.** After a handover, a node logged "refusing a request that may have silenced a leader" for one of `bench`'s ordinary requests, whose probe had taken 243 ms.

**Cause.** A probe was judged by the clock, on a machine with no core to spare.

**Fix.** It is judged by its time on a processor. The clock counts only once two leaders have had the request (`ProbeResult::is_suspect`).

**Cost.** A request that silences a leader by waiting for the disk now reaches a second leader, though not a third.

**Test.** `a_request_whose_probe_only_waited_for_a_core_goes_to_a_second_leader_but_not_to_a_third`, in `background.rs`.
