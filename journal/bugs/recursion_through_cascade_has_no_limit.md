# Recursion through a cascade had no limit

**How it showed.** A CHECK's function that updated the parent called itself for ever, and took the leader to many times its budget.

**Cause.** The depth was compared with `==`, and a cascade adds a level without comparing, so a recursion could step over the limit. Each
cascade also began its count of memory at zero.

**Fix.** The depth is compared with `>=`, and a cascade's count starts at what its caller holds.

**Test.** `recursion_through_a_cascade_ends_whatever_depth_it_starts_at` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** None known.
