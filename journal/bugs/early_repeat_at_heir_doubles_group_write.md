# A repeat at a group's other member took effect twice

**Who found it.** An independent test of the core.

**How it showed.** P leased one of a group's ten boxes, and was lost. Its terminal went to the standby S before `retire` had removed P, and eight boxes were left.

**Cause.** S looked at P's ids only once it had inherited them. As the group's first member it needs no fence, so it went on writing, although the manual said that it could not.

**Fix.** A run that has read a group's rows looks for the receipts that the other members have left in them under its id (`core/src/run/repeats.rs`). If one is of the
same request, the run has no effect, and gets `40003`. That tells a client to keep the id. The first answer would be wrong, since P's other writes may yet be lost, and `55T07` would send it on to a new id.

The look comes after the run, so that requests which touch no group pay nothing. It goes by reads and not by writes: the repeat of a lease that took the last box writes nothing, and would use the id up
with the answer "sold out". Another request under the same id still runs. `tidemark each` relies on that.

**Cost.** A request with an id that reads a group's rows makes up to two more reads for each other member and each of the group's tables that it has written under an id. That was not measured.
The very same request under the same id can no longer run at two members.

A first try that has yet to arrive is [another bug](repeat_at_other_member_books_group_twice.md).

**Test.** `tests/defects/takeover/early_repeat_at_heir_doubles_group_write.py`.
