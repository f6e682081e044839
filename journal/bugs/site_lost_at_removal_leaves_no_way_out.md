# A site that was lost as an idle one was being removed could leave no way out

**How it showed.** B had handed over, and another site was lost during B's removal, the one step at which no test had lost a site.

- If the lost site coordinated the removal and had told only some of the others, the rest refused the next change, and its own retirement never ended.
- In a cluster of three, B was still one of the three voters on the schema. With B removed and a second voter lost, no change of the schema could ever be decided again.

**Cause.** Only its coordinator tells of a removal. And `retire` named other voters before a removal only if the rest had no majority at that time.

**Fix.** Before it removes a lost site, `retire` has a survivor repeat a removal that some site has missed (`repeat_removal`). Before it removes an idle site, it takes its vote away, and waits until every site knows.
If only B had heard of its removal, it has stopped, and `retire` says that it is away too. Starting it again is the way on, and it may still have rows.

**Test.** `tests/defects/placement/site_lost_at_removal_leaves_no_way_out.py` for the first, and `a_handover_has_a_way_out_if_a_site_is_lost_at_the_removal` in `crates/tidemark/tests/interruptions.rs` for the second.

**Cost.** A handover's change of the voters comes before the removal as well as after it. No format or message changes.
