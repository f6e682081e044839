# One time for all parts of `each`

**The problem.** Each site read its own clock. If an owner or an order came from it, a row could be written at two sites or at none. Five fixes followed the time through ever more shapes of query.
They still missed a UNION, a FULL JOIN, a window and a recursive query, and refused `SET n = price(id, now())`, which is safe.

| option | verdict |
| --- | --- |
| Follow more shapes | Each fix had missed some, and refused safe statements. |
| Refuse every statement that reads the clock | Sound, but it refuses `updated_at = now()` and every `DEFAULT now()`. It is what format 11 gets, where an older leader would ignore the time. |
| Put a constant into the text | It misses functions, views and defaults. |
| Have the session set its program's time | No new format, but any client could then set the time by which other things expire. |
| **A setting beside `write_owners`, which only the statement's clock functions see** | Chosen. `plan/clock_use.rs` and its users go. |

The time is in the run's id, to the microsecond, so a resumed part has the same. Whole seconds would have let `created_at < now()` miss the newest rows. It comes from the first node that answers, and not from the
operator's machine. `clock_timestamp()` stays real, and is volatile like `random()`.

**Cost.** A part that is resumed hours later writes the run's time, as a long transaction would.
