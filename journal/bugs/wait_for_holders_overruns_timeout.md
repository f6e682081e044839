# The wait for holders overruns `statement_timeout`

**Open.** Found by an independent reading of the manual's limits (L36). J12 and the second half of J62 are the same wait.

**How it shows.** With a timeout of 100 ms and a holder that has just been cut off, a write is answered after 1.05 s.

**Cause.** The write has committed, and the holder may book by the old row until its assurance ends. At the deadline, each answer breaks a promise:

| answer | what it breaks |
| --- | --- |
| Success | The holder can still sell the closed berth (P26). |
| `57014` | That means no effect. |
| `40003` | The manual says that such a write is never refused (C69). Every replan with a timeout under its furthest holder's round trip would end unknown, with no fault. |
| None yet, as now | P50. It costs only time, so it is kept. |

**Why no fix keeps the other promises.** A holder that books without asking must be allowed to for some time after a cut, and the writer cannot shorten that time once the cut has come. So a write with a shorter timeout would have to take its holders' assurances back before it commits, and be refused if it could not.
Every write with a timeout under its furthest holder's round trip would then be refused with no fault, where `d253b174` commits it. The others would make their holders' plain bookings wait. Its manual says that the timeout does not cut this wait (C69).

**Test.** The script of this name, which is expected to fail.
