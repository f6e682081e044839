# What a block drew after its own setval could be given to another client too

**How it showed.** With a sequence at 8, a block called `setval('s', 8)` and drew 9. Another client drew 9 too. The block rolled back, or rolled back to a savepoint and committed.

**Cause.** After a `setval` a transaction draws from its own copy of the counter, and nothing reserved those values. The [check at COMMIT](setval_in_block_gives_values_twice.md) covers only a `setval` that commits.

**Fix.** Before such values are shown without a commit, the session **sets them aside** in a small transaction. That notes a range in the site's counter row, which other draws skip.
It fails with `40001` if others have drawn that far since the `setval`, when the COMMIT would have failed too, or if another transaction has set values aside meanwhile.
A transaction that has had no answer yet is spared that, since its `setval` counts as the later one. The replay test showed the need: a failing pipeline got `40001`.
The range is dropped when the counter passes it, or by a `setval` that is sent later.

Two other ways were rejected by reading. A `setval` that commits at once would take effect again in each retry, and in each repeat under a request id. A refusal would stop tests that load fixtures and then insert, all in one block.

**Test.** `tests/defects/sessions/draws_after_setval_are_given_twice.py`. `unanswered_draw_after_setval_is_refused.py`, beside it, fails without the exemption.

**Cost.** One more commit and one more run for each statement of an open block that draws after its `setval`. A block that could never have committed now gets its `40001` at the draw, even if it meant to roll back.
At first that included [one whose own draws had filled a stock](draw_after_setval_is_refused_by_own_stock.md). Two blocks that both set one sequence and draw conflict. A block that is refused, or whose node dies, can leave a gap.
The counter's row has two new optional fields, and so do calls and answers.

**What it does not cover.** What is drawn after a RESTART is rolled back with it, as in PostgreSQL. Backups [left the range out](restore_gives_values_that_were_set_aside.md) at first.
