# Just after CREATE FUNCTION, a closed berth could be booked

**How it showed.** In a reading of the lane chooser, and then on two ports 150 ms apart.

**Cause.** A table that the samples make late is still waited for until each holder has been told. One that the catalog makes late was not, since every site works that out for itself.
But a holder goes by its writer's last assurance, and not by its own verdict. So for one link's time neither the write nor the booking waited. The result was serializable, but older than promised.

**Fix.** Every learned verdict is news. That costs one round trip, most of which the DDL's own answer takes anyway.

**Test.** `tests/defects/reads/new_function_lets_closed_berth_be_booked.py`.
