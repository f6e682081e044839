# The advice for one port's lost disks threw away every other port's writes

**How it showed.** `status`, the logs and the manual said to restore a backup into a new cluster. In a trial with four ports, that would have lost 27,818 acknowledged bookings of the healthy ones. `retire --backup` lost none of them.

**Cause.** The advice did not know of `retire --backup`.

**Fix.** `status`, the live page and the logs share one sentence with that command (`advice_on_lost_disks`). A port that has started with empty disks can still be heard, and `retire` took it for one that could hand over. It now says to stop it.

**Test.** `status_leads_from_a_ports_lost_disks_to_a_retirement_that_keeps_the_other_ports_writes`, in `tidemark/tests/lost_port.rs`.
