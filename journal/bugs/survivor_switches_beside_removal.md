# A survivor could switch just as a removal undid the change

**How it showed.** From reading, and then in the simulator. Only the lost site had switched, so its removal undid the change. A survivor heard of that
switch as the removal began, and made it too. It could never follow the removal, and went by a placement that no other site did.

**Cause.** The coordinator took a survivor's recent report that it had not switched for a promise that it would not. But the news could still be on its way,
or be waiting at the survivor behind a prepared change of the schema.

**Fix.** The coordinator first asks the others to *defer*. Each logs that it will take the switch from the coordinator alone, and drops one that is waiting
(`Adopter::defer`). The coordinator's own log then decides between the switch and the removal.

**Test.** `no_survivor_switches_beside_a_removal_that_undoes_the_change` in `crates/simulator/tests/promises/retirements.rs`. It stages the late news, and not the prepared change.

**Cost.** A new vote in a step, a new field in pings, and one more round trip for such a removal. If the coordinator is lost too after that, a site that has
deferred stays at `fence` until the coordinator returns. That takes two lost sites, since only a removal asks for it, and `retire` may refuse those.
Such a site would have stayed there before too: it can fall back only once the first lost site has refused the switch.
