# `retire --lost` waited for ever for an index

**Found by** an independent test of the fix that indexes request ids before a removal.

**How it showed.** The lost port had accepted a live port's writes, and that one went on selling with ids. The command stayed at "Indexing" until it stopped.

**Cause.** The heir will also look up the live port's receipts, so the command waited for a moment at which no node had a bale of those. Each new receipt began one.

**Fix.** The indexing of a live port's receipts is begun, but only those of lost and retired ports are waited for.

**Siblings.** A change that waits at Fill has no such trouble, since its coming plan stops the baling.

**Cost.** The heir may search a live port's bales for a while after the removal, which is slow but right.

**Test.** `tests/defects/takeover/retire_waits_for_ever_for_index_of_live_ports_ids.py`.
