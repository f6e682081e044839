# Two hasty lockers took turns at losing a circle, and their leader spun

**How it showed.** `--lines` 1100096415 at `a395f9a8`: a leader kept asking to be polled, and that one seed took 14 minutes. The lines play no part. A real leader would have spent its thread so until a place or a request ran out of time.

**Cause.** One block had a row, and wanted a second, in whose line it stood far back. Two blocks with passes wanted both rows. Whichever was first for the second row closed a circle, left, and woke the other.
It then joined again in haste, which put it behind that other but still ahead of the block that both were waiting for.

**Fix.** A locker that loses its own circle goes to the end of its lines.

**Test.** `two_hasty_lockers_do_not_take_turns_at_losing_a_circle` in `row_queues.rs`, which fails without the fix. The seed passes.
