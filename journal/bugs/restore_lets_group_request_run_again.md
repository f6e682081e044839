# After a restore, a group's request ran again at another member

**Found by** an independent test of recovery.

**How it showed.** It did so after the restore of a folder and of a continuous backup.

**Cause.** A member knew of another's ids only by the receipts among the group's rows, which a restore drops.

**Fix.** A restored id leaves a receipt at every site already. A run that uses a group's rows now looks for those of the other members, and gets `40003` as it would have before the restore.

**Siblings.** [The heir of a former member](saved_group_write_runs_again_at_member.md).

**Cost.** That receipt has no fingerprint. So for a day, another request under the same id is refused too if it uses that group's rows, such as a part of a resumed `tidemark each`. A run makes one more read for each other member.

**Test.** The script of this name.
