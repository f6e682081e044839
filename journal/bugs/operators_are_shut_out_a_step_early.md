# Operators are shut out a step early

**Found by** an independent test of the guards.

**How it showed.** After `--rotate switch`, `status` failed from an operator's folder that the manual replaces only at `shut`.

**Cause.** The admin port showed the node's own certificate, which is the new authority's from `switch` on.

**Fix.** During `switch` it shows `operators.pem`, from the old authority. To have the old authority sign the new one would serve both folders at once, but our verifier takes no intermediates, on purpose.

**Cost.** The operator's folder of `shut` reached a node only once that had loaded `shut`, which was [a bug of its own](rotation_shows_healthy_sites_as_down.md).

**Test.** `tests/defects/guards/operators_are_shut_out_a_step_early.py`.
