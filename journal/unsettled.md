# Seen or suspected, and not yet settled

This is the place for what has been seen or suspected, and has no script yet. The open bugs that have one are in the [README](../README.md#known-issues).

- **A refusal with the wrong code.** A block read a lost port's rows just before they were accepted, wrote just after, and got `55T03` where `55T02` is due. It had no effect. One of about 400 seeds of
  `--mixed --unique` showed it (340084018, at an earlier commit). By reading, `refusal_to_read` in `core/src/run/mod.rs` words the refusal from the present placement, and takes the block for a reader of a report copy.
