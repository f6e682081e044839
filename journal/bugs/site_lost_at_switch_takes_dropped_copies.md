# A site lost at `switch` takes the dropped copies with it (open)

**How it showed.** B handed over to A, and A died at `switch`. B was healthy and still had all its rows. `retire A` said that no site had a copy, and made B erase them. The same goes for any copy of the lost site's rows that a change was dropping.

**Cause.** The removal takes the place of `settled`, and counts only the holders of the new placement.

**How bad.** The same rows are lost if the site dies just after the change, and `retire` names them before `--yes`. But here they are still on a survivor's disk, so `retire` destroys them, and what it says is false.

**Test.** `tests/defects/placement/site_lost_at_switch_takes_dropped_copies.py` is expected to fail.
