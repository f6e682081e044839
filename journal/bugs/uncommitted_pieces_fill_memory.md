# A node that had been taken over could fill its holders' memory

**How it showed.** In a test of what one node's key allows. 600 pieces of 1 MiB, of an update that was never committed, took a holder with a budget of 128 MiB to 680 MiB. Pieces are stored too, so a restart did not free it.

**Cause.** A holder must keep a writer's pieces until it hears what has become of them, and had no bound.

**Fix.** It takes no more of one writer's pieces than a writer with its own budget can have open (`Limits::staged_bytes_max`). A staged run keeps its reservation, only two can overdraw the pool, and the pieces of each come to a quarter of a transaction's memory at most.
The stream, a reseed and a fill are counted apart, because a reseed brings the stream's open pieces again and must be able to replace them.

An earlier design wanted the bound in the plan, so that budgets could differ. But a holder cannot keep what exceeds its memory wherever the bound is written, and the manual already asks for equal budgets.

**Cost.** A writer with a far larger budget than its holder's can now stop that holder's copies, where it used to take the holder past its budget. That takes over 320 MiB of open transactions, and lasts until the holder has a larger budget or is reseeded. The log says so.
The bound is for each writer, and [on a small node](small_node_passes_its_budget.md) it is above the budget. Fences and intents from a liar have not been bounded.

**Test.** `tests/defects/security/uncommitted_pieces_fill_memory.py`, with its limit unchanged. By hand, two sites on 128 MiB each took eight transactions of 60 MB at once, and neither met the bound.
