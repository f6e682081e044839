# A copy whose fill was lost kept a lost port's backup out

**Who found it.** An independent test of the operator's tools.

**How it showed.** A went back to a disk from before it became B's standby, and B was lost before the reseed. `retire --backup` kept the empty copy as "older" and loaded nothing. The heir confirmed a sale that it lacked.

**Cause.** A offered the copy as whole through its old place in B's stream.

**Fix.** A holder that [awaits such a reseed](rolled_back_holder_reads_stale_eager_copy.md) reports that it has none of the stream, so any other holder's copy is better. It also names the copies of which it has nothing,
and does not count as their holder (`StreamEnd::unfilled`).

**Cost.** One optional field, in format 11. The preview still calls the copy older, since it is named only at the removal. So `--accept` in the same run is refused, and takes a second one.

By reading, a copy that has part of a fill or of a reseed still counts as a torn one, as does any beyond the port's first 512 pairs of table and owner. A backup's folder is not loaded over those, and no request is confirmed by them.

**Test.** `tests/defects/disks/unfilled_copy_keeps_out_backup.py`.
