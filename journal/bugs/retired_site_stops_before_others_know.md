# A site that had handed over stopped before a survivor knew of its removal

**How it showed.** `a_handover_has_a_way_out_if_a_site_is_lost_at_the_removal` failed once. A removed B, B stopped on A's word 24 ms later, and A was killed before
its news reached C, 50 ms away. C still counted on B, so `retire A` said that B was away too.

**Fix.** A site that has handed over serves nobody, so it need not hurry. It stays for as long as a third site keeps its connection, which each closes on hearing of the removal.
That alone did not pass the script, since `retire` also stopped B, and took it out of the folder, on the first site's word. It now waits until all have taken the step.

**Left.** If B has no connection to that survivor, or is stopped by hand in that moment, the command still asks for both sites to be named. That works: `tests/defects/placement/idle_site_and_its_remover_are_lost.py`.

**Test.** `tests/defects/placement/retired_site_stops_before_others_know.py`.
