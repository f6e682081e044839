# A local booking with a serial or a NOTIFY waited for the lead

**Found by** an independent test of bookings.

**How it showed.** Its first hundred calls took over a round trip, while `EXPLAIN` called it local.

**Cause.** `Foresight` made only the catalog's tables and indexes late.

**Fix.** The catalog also lists its hidden tables: the counters of sequences and, if it has a function, notifications and claims. `Foresight` makes them late. The decider adds those that no sample has written to any choice of two lanes, so a sequence that is made later gets there too. Without a function, notifications and claims move with the first late write that uses them, as a new index does.

**Siblings.** Lanes that only the traffic has chosen. Hidden tables alone keep up no second lane. A choice has room for 64 tables, and the counters of tables that no booking writes are the first to be left to the samples.

**Cost.** An early write that notifies now spans both lanes, until the samples move the notifications. In a catalog without functions, the first booking that notifies or claims still waits for one lead.

**What failed.** Listing notifications and claims in every choice would spare that wait. But the two further moves shift the timing of every simulated run, and two tests in `hot_sessions/windows.rs` that use neither then failed: 11% of bookings were slow against a limit of 10%, and 11% lost against 5%. They pass only on some seeds, and that weakness of windows is not mended.

**Test.** `tests/defects/bookings/local_booking_with_serial_or_notify_waits_for_lead.py`, and the tests in `foresight.rs`.
