# A forwarded call that first read two partners was refused

**Found by** an independent test of the core.

**How it showed.** From B, a booking for A that read the plans of C and B got `55T03`, although A holds both.

**Cause.** `Transaction::follow` guessed only the owner of the rows that a run lacked. No run came to the write that names A.

**Fix.** The route keeps all the rows that its runs have lacked. If their last owner does not hold them all, or accepts no writes, it goes to an untried site that does. Such guesses end at the first write.

**Siblings.** A partner that accepts no writes, a route of four ports, and the same call in a block. A block whose first lack is of an owner that accepts none of its writes still gets `55T03`.

**Cost.** A call that ends in `55T03` may first make a trip in vain, and gets `55T01` if that site is out of reach.

**Test.** `forwarded_call_that_reads_two_partners_is_refused.py` and `forwarded_call_finds_seller_that_holds_its_partners.py`, in `tests/defects/bookings`.
