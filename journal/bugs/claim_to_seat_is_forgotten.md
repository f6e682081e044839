# A claim to a seat was forgotten at a restart, and two machines both counted as one node

**How it showed.** By reading, and then in groups of three that were driven by hand. A second process for a member claimed its seat in a census. A member that had heard the claim restarted
before it wrote anything, and the first process returned. The two committed a write. The second process then made another majority, without that write. No disk was lost. There were three ways:

- Both other members restarted, after the second process had joined.
- One restarted, and the second process later finished its census on the dead one's report.
- One restarted, and the first process vouched for it, as the keeper of its graceful stop.

In 30,000 random runs with several machines for a member, four committed different entries, and two had two leaders in one term.

**Cause.** Seats were saved only with an entry or a vote. A claim comes with neither.

**Fix.** A member now writes a change of the seats at once, and a claim waits until it has synced that. A full or hung disk must not keep a site down, so it is not waited for, and a new one is not written to.
Such a member's report does not count once its process is known to have been replaced. If it restarts before the claimant has been admitted, the claimant leaves Raft and claims again.
[The third way needed more beside a full or hung disk](replaced_keeper_vouches_for_full_disk.md).

**Test.** In `consensus/tests/seats.rs`: `a_claim_outlasts_the_restart_of_a_member_that_has_heard_it`, `a_claim_outlasts_the_restart_of_all_other_members`, `a_keeper_that_has_been_replaced_vouches_for_nothing`,
`a_census_does_not_count_a_full_disks_report_once_its_process_has_been_replaced` and `a_process_claims_again_if_no_disk_could_save_its_claim`.

**Cost.** A census takes one more sync and up to one more heartbeat, or about 1.5 s more beside a disk that has just hung. Each member may sync once more when another restarts.
A hello has a new field, `is_saving_seats`. An earlier release does not send it and does not save the claim, so the fix holds once the whole site has been upgraded.
