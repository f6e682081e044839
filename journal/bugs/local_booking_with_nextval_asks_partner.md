# A local booking under a request id asked a partner

**Found by** an independent test of the fixes to bookings.

**How it showed.** A block read the partner's plan, and then called `nextval` or had an `ON CONFLICT DO NOTHING`. It waited for the partner, and got `55T01` in a cut.

**Cause.** Any statement that could write and did not was taken for "sold out", so every owner that the block had read was asked about the id.

**Fix.** In a block that stays open, owners are asked only if that very statement can change rows and has looked at rows whose writes would be forwarded. A later statement that has, or a COMMIT without writes, still asks. Each look on a snapshot now checks whose rows it is for; a bare call's commit does not.

**Siblings.** An UPDATE or DELETE of no local row, and a local write that fails under a savepoint.

**Cost.** One statement that both reads the partner's rows and writes nothing, or fails, still asks: it may be a "sold out".

**Test.** `tests/defects/bookings/local_booking_with_nextval_asks_partner.py`.
