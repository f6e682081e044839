# Two workers of one site claimed one row

**Found by** an independent test of consumers.

**How it showed.** One had first read a home table, and so claimed a group's row at that table's home, where its own site's workers do not look.

**Cause.** A forwarded statement could claim a group's row at any member.

**Fix.** It may do so only at the member to which its client's site sends that row, and a member sends its own nowhere.

**Siblings.** A block that has written another member's rows, also from outside the group. One that claims at home and then writes elsewhere got `40001` at every try, and now gets `42501`.

**Cost.** Those transactions are refused.

**Test.** The script of this name, and `effects_go_to_another_site`.
