# A port that was added again had no sequence values

**How it showed.** A port's joining was undone, a sequence was made, and the port was added again. Every insert there got `2200H`.

**Cause.** The port kept its id, which was too low for the reserve, and only the present sites got blocks.

**Fix.** When values are divided, each such absent id gets a block out of the reserve.

**Test.** `tests/defects/placement/site_added_again_has_no_sequence_values.py`.

**Cost.** That much less reserve, and never less than half.
