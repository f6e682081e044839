# Idle connections between sites were dialed again every 3 s

**How it showed.** In a profile of 300 idle nodes, the flush of the peers' links was the dearest function. Reading it showed why links never settled.

**Cause.** A call that brings nothing for 3 s is doubted, and its peer is dialed. But every node keeps a connection to each node of its neighbours, on which only
leaders speak. So each of two followers took the other's call for a dead one, and called back. No answer was wrong.

**Fix.** A call from another site is doubted only from when something is first sent on it.

**Test.** `a_silent_call_from_another_site_is_doubted_only_once_it_has_been_sent_on`, in `crates/server/src/peer/network_tests.rs`.
