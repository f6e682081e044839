# A reseed from the start left out the rows of former writers

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** C wrote row 2 and handed over to B. Its holder A went back to a disk from before that. After the reseed an exact read at A gave 1, 3 and 4.

**Cause.** The scan took only what its own site had committed.

**Fix.** It also takes the versions of sites that no longer write the fragment (`Whose::OwnAndInherited`). Those of a group's present members are left to them, since a stale one could bring back a deleted row.

**Cost.** One optional field, in format 11. A writer may now send versions under another's rank, but only of its own rows.
By reading, a group's member that lacks another's deletion could still bring back an inherited row, if the holder has compacted that deletion away before this reseed. That was not staged.

**Test.** `tests/defects/disks/rolled_back_holder_lacks_filled_rows.py`.
