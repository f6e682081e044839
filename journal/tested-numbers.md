# Which reads of a counter are exact

**Problem.** A counter may be shown as a recent number only if nothing decides by it. The planner followed a value's purpose within one
query, and ran a whole call or subquery as a test if its value was tested. That missed tests inside functions, and made a counter exact
when a neighbouring column was tested. Three rounds of independent tests each found further forms.

**Options.**

- *Every argument and result is a test.* It is short, but breaks the promise that a function may show a recent number.
- *A summary for each function.* A caller is compiled before the bodies of its callees are known, and which results are tested flows the other way.
  So each function would be compiled twice, or once for each set of tested columns, for sessions without counters too.
- *Marks on values as they run.* A copy's row has by then been read as a summary, so it is too late to read it exactly.
- *One graph for the linked plan.* This was chosen.

**How it works.** `compile/tested.rs` notes where the value of each slot goes, across all the plan's functions, and follows those ways back
from each test. Rows are followed by field. Its list is of the harmless uses, so a kind of expression that it does not know is a test.
It runs when a session with counters or busy columns first meets one, and is kept with the plan. No other session pays for it.

The planner still notes the comparisons of a bare column, since those let the number move.

**What it gives away.** It ignores the order of steps, and which call a value has come by. A variable that is tested once is exact
everywhere, as is a function that one statement calls both in a test and for show. It cannot see into steps that are compiled late, so all that
they take or give is exact. Each of these costs a `40001` or a wait, and no wrong answer.

A number that is stored and then read back is not followed. The manual forbids storing it.
