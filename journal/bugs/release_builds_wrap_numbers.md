# Release builds wrap numbers that tests would stop at

**Found by** a review of the design.

**How it showed.** It has not shown.

**Cause.** Cargo's release profile has no overflow checks. So a sum that stops a node in every test could be stored or answered, wrapped, in production.

**Fix.** The release profile has them too.

**Cost.** A branch for each sum. It has not been measured.

**Test.** None of its own. Every test already runs with the checks.
