# At the switch, an heir refuses a write of its port's rows for good (open)

**How it shows.** A's clients forward writes to C, which is being retired with A as its heir. For a moment they get `42501`, where [the manual](../../docs/forwarding.md#failures) says `55T02`. The hint tells them to connect to A, where they are.
Nothing is written, the request id stays as it was, and a repeat is answered rightly. But few clients repeat after `42501`. Clients of the third port never got it.

**Cause, by reading.** A's placement already names it as the writer, so the transaction is not forwarded, but its run may not write those rows yet. `errors::not_owned` takes that for a missing line in `[accepts_writes]`.

**Why it is open.** It was found after the last change to the release. `not_owned` should give `55T02` if the site is itself the writer of that port's rows.

**Test.** `heir_refuses_write_at_the_switch`, which is expected to fail. `two_owners_handover` found it.
