# A block that had only read was told that it was forwarded

**Found by** the simulator, with `--forward`.

**How it showed.** A block read rows of which its site had no copy, and then replaced a function. It got `42501`, as if it had written another site's rows.

**Cause.** The read had sent it to that owner, which refuses every change of the schema.

**Fix.** Its session refuses it for the read (`55T03`), as it does if such a block goes on to write its own site's rows. That error says which copy is lacking.

**Siblings.** A change inside a `DO` shows only in the owner's run, and still gets `42501`.

**Cost.** None.

**Test.** `nothing_is_forwarded_without_the_owners_word_nor_for_two_sites_nor_to_change_the_schema`.
