# With two lanes, the last port of a long chain could not write

**How it showed.** With no fault, every early write there that read the first port's rows got `55T02`. Seed 60405530 at `a4fe59d` is the same.

**Cause.** The stream kept its relays, so its marks came over 600 ms late. With one lane the holder's clock trails by as much. With two it follows no mark,
and does not stand still for one that is so far behind.

**Fix.** While a writer has two lanes, its stream to a holder that goes by its marks leaves the relays if they take over 300 ms, which is half of that limit, and longer than any one link (`leader/streams/route.rs`).

**Test.** `the_last_port_of_a_long_chain_of_relays_can_replan_with_the_first_ones_rows` in `simulator/tests/promises/many_ports.rs`.

**Cost.** Such a writer sends more copies of its stream itself, even under `plan = "paper"`.
