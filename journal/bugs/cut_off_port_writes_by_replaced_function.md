# A port that is cut off writes by a replaced function

**Found by** an independent test that recorded requests under faults.

**How it showed.** C was cut off amid CREATE OR REPLACE FUNCTION. A write that began there after the answer stored the old function's result.

**Cause.** A fence on the catalog stops only runs above its start, and C's late lane stood below that. The change was answered as soon as C was silent.
Assurances prevent this for rows, but left out the catalog.

**Fix.** They now cover it. The origin gives up on a site only once its assurance has ended, and raises the floor for one that is slow. A run that has no assurance for
a change to what it read waits for its clock to pass that change. It then sees the change or meets the fence. That also covers a change that is adopted but not yet reached.

Waiting with no regard to assurances would need nothing of the origin. It was dropped on paper, since each GRANT would hold up bookings on a healthy network.

**Cost.** A change during which a site falls silent is answered up to about a second later. One that its `statement_timeout` ends sooner still has only the WARNING.

**Test.** `tests/defects/core/cut_off_port_writes_by_replaced_function.py`.
