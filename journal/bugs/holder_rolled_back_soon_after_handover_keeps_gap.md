# A holder that went back just after a handover was never reseeded

**Who found it.** An independent test of the core.

**How it showed.** C wrote row 2 and handed over to B. Within a second, its holder A went back to a disk from before that row. Exact reads at A gave 1 and 3 for good.

**Cause.** Only the heir could begin a reseed, and it went by what A had confirmed at the last garbage collection. That did not yet include [the heir's empty notice](rolled_back_holder_is_overlooked_by_heir.md).

**Fix.** A holder that has skipped a change [asks for a reseed](rolled_back_holder_reads_stale_eager_copy.md) of each copy whose writers have changed, and refuses reads of it meanwhile.

**Cost.** As for that fix.

**Test.** `tests/defects/disks/holder_rolled_back_soon_after_handover_keeps_gap.py`.
