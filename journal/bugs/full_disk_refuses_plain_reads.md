# A node with a full disk refused plain reads

**Found by** an independent test of the store at its limits.

**How it showed.** About five seconds after its store had stopped taking rows, every read at that node got `55T02`.

**Cause.** The log still had room, so the node went on applying. Each batch moved the readers' horizon when it was made, and not when it was stored. The horizon passed the last view that readers had, although nothing had been collected.

**Fix.** While a batch with a new retention waits for the store, later ones keep all that reads under it need.

**Siblings.** A store that hangs, or is only far behind, took the same path. The other parts of a retention pass as before, since a fill relies on one of them going back.

**Cost.** A store that is a whole collection behind keeps old versions until it has caught up.

**Test.** `tests/defects/limits/full_disk_refuses_plain_reads.py`.
