# A loss during a change of the `admin_sites` left no way out

**How it showed.** `apply` changed the list from A and B to B and C, and B was lost before the switch. `retire` and the undoing `apply` then both failed every time.

**Cause.** The folder gets the new list when the change begins. The commands asked only the sites on that list, and believed only those on the list in force. So A was never asked, and C never believed.

**Fix.** `apply` also asks the admin sites of the file that it is given, which is the operator's word too. The error names that step. Asking every site would have let one that was taken over name itself.
If the only admin site is lost, the operator adds a survivor to the nodes' files and restarts them. That now works during a change too (`Context::with_edited_admin_sites`).

**Test.** Two in `tidemark/tests/lost_port.rs`, each of which loses the coordinator at all six steps.
