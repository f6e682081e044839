# `retire --lost` gave up a running port while the other sites had no leader

**How it showed.** `pipelines` retires live ports beside faults, and always adds `--lost`. In one run the only other site was killed as a whole at about the moment that B's retirement began.
B was retired as lost although it had been running, and a row that had no copy was gone. The heir called B's rows incomplete, and refused writes to them.

**Cause.** `find_silent` asks the other sites' leaders whom they hear, for 3 s. With no leader among them, nobody heard the port, and that counted as its silence.

**Fix.** The watch begins again whenever no other site has a leader. After 15 s without one, the command refuses, and has changed nothing.
A port that runs but reaches no other site [is still given up](../../README.md#known-issues) on the operator's word.

**Test.** `tests/defects/placement/running_port_is_given_up_while_others_restart.py`. It lost the row in two runs of two before the fix.
