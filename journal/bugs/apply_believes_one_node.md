# `apply` believed one node

**How it showed.** One node had been restarted with narrower `admin_sites`. `apply` said that the file was in force, while the excluded site still made superusers.

**Cause.** Each node takes its settings from its own file, and `apply` asked only one.

**Fix.** `apply` says so only if every node confirms it. Otherwise it makes a change to the file, whose higher number overrides every node's own.

**Test.** `tests/defects/security/apply_believes_one_node.py`; `the_plan_in_force_is_not_taken_from_a_site_outside_the_admin_sites` in `crates/tidemark/tests/sessions/retirement.rs`.

**Cost.** While a node is down, applying an unchanged file takes five seconds more and raises the placement's number. While a whole site is down, it waits for that site.
