# A repeat took effect twice at a standby that had trailed a holder

**Who found it.** An independent test of standbys.

**How it showed.** A port was lost under load, while a holder was nearer to it than its standby, or the standby was restarting. The last requests sold twice when they were repeated at the standby.

**Cause.** The gathering gave the standby the holder's later rows, and nobody had their ids. [The design](../standby.md) had taken "fewer ids than are true" for the safe side.

**Fix and cost.** [Receipts](repeat_at_heir_doubles_surviving_effect.md) come with those rows. Such a repeat gets `55T05`.

**Test.** `tests/defects/takeover/request_repeats_at_standby_that_trailed_a_holder.py`.
