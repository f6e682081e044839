# Two machines that ran as one node could each found the site

**How it showed.** In random runs of a group with two machines for one member, and faults from the first moment. Two different entries had the same term and index.
Both processes had joined in the first census, and each made a majority with another member.

**Cause.** A newcomer [claims its seat](census_admits_second_machine.md) at a census, but did not if the group had yet to be founded.

**Fix.** It always does.

**Test.** `twins_do_not_each_found_the_group_with_another_member`, in `consensus/tests/seats.rs`.

**Cost.** One more round trip within the site at its very first start. If a node dies within it, the others wait for that node, as they do for one that has yet to start.
No format or message changes.
