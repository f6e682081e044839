# The heir refused a write for good at the switch

**Found by** a test of forwarded writes beside a handover.

**How it showed.** For a moment, the heir's own clients got `42501` for the retiring port's rows.

**Cause.** The placement names the heir as their writer before it may write them, and that was taken for a missing line in `[accepts_writes]`.

**Fix.** A site that is named as a writer, and yet is stopped, answers `55T02`.

**Siblings.** A site that is joining a group is told the same.

**Cost.** None.

**Test.** The script of this name.
