# A handover that promised to lose no row dropped acknowledged writes

**How it showed.** `retire B --heir A` said "No row will be lost". B's link then went down, and B acknowledged 50 more rows. The same command with `--yes` retired it as lost, and the heir had 100 of 150.

**Cause.** Each run chose between a handover and a loss anew, from 3 s of silence, and one flag consented to both.

**Fix.** A removal that gives up writes needs `--lost`. The flag allows a loss and does not ask for one, so a port that is heard still hands over. Going on with a retirement that has removed the port needs no flag.
Refusing only a port that the command can see running was not enough: the operator may be on the far side of the same cut.

**Test.** `a_port_that_is_cut_off_loses_nothing_without_the_operators_word`, in `tidemark/tests/lost_port.rs`.
