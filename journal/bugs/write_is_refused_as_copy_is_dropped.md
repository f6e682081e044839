# A write to be forwarded got `55T03` just as its site dropped a copy

**How it showed.** Seed 1100130214 at `4e4dea7e`. A request read B's row and wrote at B. It came to A just after A had switched to a placement without that copy, and was refused. Nothing was lost, and a repeat would have passed.

**Cause.** A trial run on the newest view found no copy, while the transaction's own plan still had one. A copy that is held stops only a write of the site's own rows, so it was taken for that, and B was struck off as tried.

**Fix.** The trial goes by its view's plan.

**Test.** The seed passes with the fix, and fails without it. It has no script.
