# A request in a lost port's backup took effect again at the heir

**How it showed.** A port was lost, and `retire --backup` brought back its rows, with a payment in them. The repeat of that payment at the heir paid again.

**Cause.** The backup had the port's request ids, but only `restore` read them.

**Fix.** Before it loads any row, `retire` gives the heir the ids that the lost port answered for, as `restore` would.

**Test.** `tests/defects/placement/request_repeats_at_heir_after_backup.py`.

**Cost.** As after a handover, the two sites' clients share one space of ids.

**What it does not cover.** Ids from after the backup, and copies that are older than it. [Receipts](repeat_at_heir_doubles_surviving_effect.md) cover those.
