# A port that was added again on empty disks never heard of the change

**Who found it.** An independent test of the operator's tools.

**How it showed.** Adding E was given up. The second try stayed at `announce` until another site's leader was restarted.

**Cause.** Each leader remembered how far the first E had adopted the control log, and sent the second only what followed.

**Fix.** A leader forgets that when a site leaves the placement or begins to join (`leader/control/schema/catch_up.rs`), as it does for its stream.

**Test.** `tests/defects/placement/port_added_again_on_empty_disks_hangs.py`.
