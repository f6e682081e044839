# A second loss leaves out the first port's request ids

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** C was lost between B's removal and its gathering. `retire C --backup URL` loaded B's rows without its ids, and a repeat paid twice.

**Cause:** only named sites were read as lost, and C's backup filed B's ids under B's heir.

**Fix:** every site whose rows are gathered together is read as lost, and a file of ids is also chosen by its owner.

**Cost:** none.

**Test:** `second_loss_leaves_out_first_ports_ids.py`.
