# A block that saw its first attempt committed at another owner

**Found by** an independent test of request ids.

**How it showed.** Its repeat at another port saw the last slot gone, and joined the waiting list.

**Cause.** As in [the group's case](groups_block_books_twice_under_one_id.md), whole blocks were compared.

**Fix.** The same. The port then asks the owner, so the block gets `55T05` and not `40003`.

**Siblings.** A copy that is read only at a later query.

**Cost.** One round trip, for such a repeat only.

**Test.** The script of this name, and `repeat_is_stopped_wherever_its_first_attempt_went`.
