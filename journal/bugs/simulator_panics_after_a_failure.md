# The simulator panicked with "batches are written in order"

**How it showed.** Seven times in a search of 66,100 seeds, each time beside a seed that failed with a late answer.

**Cause.** The simulator was wrong. An answer is judged as it is given, and a failure cut short the event that gave it. So the node was never told that this batch had been stored.
A failure during the recovery is followed by 2 s more of the run. The node then heard that a later batch had been stored, and rightly panicked. That panic was caught, and only printed.

**Fix.** Such a failure is reported once its event is over, and nothing catches the panic any longer.

**Wrong guess.** That a poll's remaining outputs were dropped. With those carried out, all seven seeds still panicked.

**Test.** Those seven seeds no longer panic on that commit's code with the fixes, and five of them still have their late answer.

**Cost.** None. The store is unchanged.
