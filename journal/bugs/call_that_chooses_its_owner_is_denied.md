# A call that chooses its owner was denied

**Found by** an independent test of bookings.

**How it showed.** Just after a sell-out, a call that sells at another port or else joins its own port's waiting list got `42501`.

**Cause.** A stop at another owner's row skipped the rule of freshness. The owner sent the call home, the same old copy sent it away again, and no site was tried twice.

**Fix.** Only the first stop is a hint. Every later run ends with a report, which is held to the rule like any answer, and says whether anything had been written. While nothing has, a site may be tried again. See [the rule](../answers-without-a-replay.md).

**Siblings.** A stop at rows that are not held. A row that changes again while the call is on its way: 14 calls of 30 were denied beside steady sales, and now none.

**Cost.** A refusal for two sites' rows waits as a failed write does. After eight visits the call still gets `42501`.

**Test.** The script of this name, and `owner_changes_while_call_is_on_its_way`.
