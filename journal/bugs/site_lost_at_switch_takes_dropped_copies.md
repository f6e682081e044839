# A site lost at `switch` took the dropped copies with it

**How it showed.** B handed over to A, and A died at `switch`. B was healthy and still had all its rows. `retire A` said that no site had a copy, and made B erase them. The same goes for any copy of the lost site's rows that a change was dropping.

**Cause.** The removal takes the place of `settled`, and counted only the holders of the new placement.

**How bad.** The same rows are lost if the site dies just after the change, and `retire` named them before `--yes`. But here they were still on a survivor's disk, so `retire` destroyed them, and what it said was false.

**Fix.** Each site's status names the copies that it is about to drop. Where rows would have no holder, the removal lists those sites as the loss's *leftovers* (`base/src/placement/retiring.rs`). They keep the rows until the heir has been filled from the furthest. The lost site may have settled and stopped sending to them, so such rows always count as incomplete, and need `--accept`.

**Test.** `a_port_whose_heir_is_lost_at_the_switch_gives_its_rows_to_the_next_heir` and the test after it in `crates/simulator/tests/promises/retirements.rs`; `tests/defects/placement/site_lost_at_switch_takes_dropped_copies.py`.

**Cost.** A new field in a plan's loss, and one in `status --json`.

**Not covered.** A site that has adopted `settled` has dropped its copy, which it does only after the new holders had every row. [The idle port's request ids](idle_ports_request_ids_are_lost.md), and [a dropped copy that is further than the new one](new_copy_wins_over_later_dropped_one.md), were mended later.
