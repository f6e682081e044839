# A change of placement stopped a leader whose blocks were waiting for windows

**How it showed.** In both runs of `verify --counters N --reshape` at `a395f9a8`, a leader panicked: a subtraction overflowed in `Windows::forget`. Its site elected another, and nothing was lost. A site of one node stayed down.

**Cause.** Each step of a change makes a new scheduler, and hands it the open requests. One that a window had had no room for kept that mark, but the new scheduler counted it only as waiting. When it ended, it was taken off both counts.

**Why it was missed.** It takes more blocks on a row than a window admits, at the moment of a step. Those two runs are no part of CI, and had not been made since windows were built.

**Fix.** `receive` counts exactly what `forget` takes off.

**Test.** `apply_beside_windows_stops_leader`.
