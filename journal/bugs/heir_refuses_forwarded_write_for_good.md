# An heir's refusal of a forwarded write looked final

**How it showed.** `forwarded_write_meets_handover` failed in CI, and in 4 of 88 runs beside it. A few inserts got `42501`, which no client retries. Nothing was lost.

**Cause.** The sender had heard that the heir writes the rows a moment before the heir had. The heir's refusal was taken for a difference in `[accepts_writes]`.

**Fix.** A site that is taking on or giving up an owner's rows answers `55T02`. A first idea was to answer that always, but two sites' files can really differ, and then no retry helps.

**Test.** That script, which meets the moment only by chance. With the fix it passed 150 times of 150.
