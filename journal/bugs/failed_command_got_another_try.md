# A script in which `retire` or `backup` failed got up to nine tries

**Found by** an independent reading of the journal.

**How it showed.** It could not show: a command that failed one time in three passed CI.

**Cause.** About ninety scripts called a failed command NOT STAGED, which the runner stages twice more. Some also ran the command three times.

**Fix.** They call `failed`, which ends the script as a crash, and that is final. The inner loops are gone, but for three scripts that
run a command beside a cluster which is still recovering from their fault: `loss_before_acceptance_leaves_no_way_out`,
`second_loss_locks_idle_port_away` and `up_fails_after_retire_is_cut_short`.

Scripts that deploy also drew their ports at random, so two could collide. Each now locks a block of its own.

**Cost.** None in the product.

**Test.** The scripts themselves.
