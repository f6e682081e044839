# An early repeat of a block committed as sold out

**Found by** an independent test of the core.

**How it showed.** A block took a group's last box, and its port was lost. Its repeat at another member changed no row and committed, which used the id up there.

**Cause.** A block that wrote nothing sends the leader its id with no calls. That run read no group's rows, and so looked for no receipt.

**Fix.** The id comes with the fragments that the block has read, and the leader looks there too.

**Cost.** Such a COMMIT makes the same few reads as one that writes. A repeat that rolls back when it finds no box is not told of the first try.

**Test.** `tests/defects/takeover/early_repeat_of_block_commits_as_sold_out.py`.
