# One exclusive advisory lock is held at two sites

**How it showed.** Sessions at A and at B both got lock 42, with no notice. Migration tools guard the schema, which all sites share, with such a lock.

**Cause.** A lock is a row of its own site.

**Fix.** Under the default [scope](../scope.md) one site gives all advisory locks, and the others answer `55T03` with its name. Under `'own'` and `'held'` a lock is the site's own.

**Test.** `tests/defects/sessions/advisory_lock_is_held_at_two_sites.py`, and `an_advisory_lock_has_one_holder_in_the_cluster_unless_the_scope_is_narrower`.

**Cost.** A lock does not follow when `retire` or a change of `admin_sites` makes another site the one that gives them.
