# `retire --accept` accepted a loss that it had not shown

**How it showed.** `retire --yes --accept` showed a table as kept whole. The port was only cut off, and got one more transaction through to a site that holds another of its tables.
So the first table was now incomplete. The command accepted that without a word, and a sold slot could be sold again. A run that resumed at the gathering showed nothing at all.

**Cause.** What is shown is worked out before the removal, when the ends of the lost site's stream are not final. `--accept` did not look again.

**Fix.** The command remembers what it has shown, and shows it when it resumes too. If the gathering finds anything incomplete that was not shown so, it prints the outcome and fails without accepting. Running it again accepts that.

**Test.** `tests/defects/placement/accept_covers_loss_that_was_not_shown.py`.

**Cost.** A second run, in that case alone.
