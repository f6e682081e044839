# A site that had just joined did not count toward the majority

**How it showed.** A cluster of two sites added a third, and one of the first two was lost a moment later. Changes of roles got `55T01` until `retire`,
although two of three sites were up. That broke P129.

**Cause.** Each change of the schema names the voters on the next. The change that named the new site came after the site had begun to serve, from `apply` or
from a node that noticed. It needed both of the first two.

**Fix.** The vote is now part of joining. Once the coordinator has switched, the change can no longer be undone, and it has a void change decided that names the
joining sites (`Context::admits_joining`). No site is ready for `settled` until it has adopted that (`Wait::Voters`). So when a new site serves, every site counts it.
A removal that takes the place of `settled` does not wait for this, and neither does a cluster that has no majority of its voters left.

**Test.** `any_two_of_three_sites_can_change_a_role_as_soon_as_the_third_has_joined`, and the test after it, in `crates/simulator/tests/promises/lost_changes.rs`.

**Cost.** A change that adds a site stands at `switch` for about three more round trips. A group's rows take no writes from a member that joins or leaves in the same change meanwhile.
A void change may now name other voters than the one before it.
