# A node that was leaving kept its site without a leader

**Seen** in `hot_sessions/windows.rs`, once a change of timing had it kill the right node. One member had handed over and was still running. The leader was then killed, and came back at once.
The site had no leader for as long as the run lasted.

**Cause.** The member that was leaving had one entry more than the third, so it voted for nobody else, and it never stood itself. The restarted one may not vote until a leader has vouched for it.

**Fix.** A member that is leaving stands after two election timeouts without a leader, by when the others have had their chance. It hands over again as soon as it can.
No data was at risk. The run that found it now passes, but it is a seed: no script stages this yet.
