# A loss amid a handover drops saved writes

Class: loss

**Found by:** an independent test of the operator's tools.

**How it showed:** B was cut off early in its handover, sold a slot, saved that and was lost. The heir's copy opened with the slot free.

**Cause:** `retire` asked the placement that the change aimed at which rows have copies. The removal gives that change up.

**Fix:** the copies of both placements count. During a handover every part does, since the heir may have been filled with it.

**Cost:** a port that is lost amid its handover has its whole backup read for last writes, and its rows may need `--accept`.

**Test:** `loss_amid_handover_drops_saved_writes.py`.
