# Checking format 12 as a whole

A model that had written none of the product ran all of [tests/promises](../tests/promises/README.md) for the first time since `a5c2d1e`, and tried what nobody had: cycles, doors beside faults, referrals and the latest fixes.
The new promises are [P196 to P205](../tests/promises/promises.md#the-rest-of-format-12).

## What was found

| find | how | what became of it |
| --- | --- | --- |
| A leader panicked when the placement changed beside blocks that waited for windows. | Both runs of `verify` with counters and `--reshape`. | [Fixed](bugs/apply_beside_windows_stops_leader.md). |
| An answered id stayed free at its port, also with no fault. | Reading the first fix. | [Fixed](bugs/answered_id_is_free_at_its_port.md). |
