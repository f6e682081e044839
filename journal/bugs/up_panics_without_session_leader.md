# `tidemark up` panics where the session's id is 0

**How it showed.** Every test that starts a cluster failed in CI, with `assertion failed: raw > 0` in `rustix`'s `getsid`. They had all passed from a shell.

**Cause.** An earlier fix made `up` wait until each new node leads a session of its own. Until then the node has its parent's session, whose id is 0 if it was inherited from the kernel,
or from outside a container. `rustix` asserts in a debug build that the id is positive, and assumes so in a release build.

**Fix.** `Process::wait_until_detached` reads the session from `/proc`, like all else that it knows of a process.

**Test.** `tests/defects/placement/up_panics_without_session_leader.py` starts a cluster in a new namespace of process ids. To run all of CI in that way:
`unshare --pid --fork --mount-proc bash -c 'bash .ci/run </dev/null; exit'`.
