# A block missed its connection's write after its first query was refused

**Found by** an independent test of bookings.

**How it showed.** After a timeout or a refusal under a savepoint, the next query lacked a booking that had just been answered.

**Cause.** The block went on with its spare, whose snapshot had been made before the transaction was told its connection's last position.

**Fix.** A transaction that has had no answer makes its snapshot anew at each run.

**Siblings.** All else that a first run is given, such as its locks and its node's forwarded writes, is given again to a spare without answers.

**Cost.** None.

**Test.** The script of this name.
