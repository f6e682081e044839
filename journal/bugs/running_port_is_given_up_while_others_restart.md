# `retire --lost` gave up a running port while the other sites had no leader

**How it showed.** `pipelines` retires live ports beside faults, and always adds `--lost`. In one run the only other site was killed as a whole at about the moment that B's retirement began.
B was retired as lost although it had been running, and a row that had no copy was gone. The heir called B's rows incomplete, and refused writes to them.

**Cause.** `find_silent` asks the other sites' leaders whom they hear, for 3 s. With no leader among them, nobody heard the port, and that counted as its silence.

**Fix.** The watch begins again whenever no other site has a leader. After 15 s without one, the command refuses, and has changed nothing.

**Test.** `tests/defects/placement/running_port_is_given_up_while_others_restart.py`. It lost the row in two runs of two before the fix.

## What that fix missed

An independent test of that fix lost the row again in four ways. The command warns that the port is running, and goes on.

| case | runs that lost it |
| --- | --- |
| Of the other sites only one has business with the port, and that one restarts. Another has a leader, which never hears the port anyway. | 5 of 5 |
| One site restarts while the port's link to the other is cut. | 2 of 2 |
| The only other site is paused for 1.8 s, again and again. | 2 of 2 |
| A handshake takes 4 s after a restart. | 1 of 1 |

**Our mistake was to ask whether anyone leads, and not whether those who could hear the port were listening.** No rule about listeners covers the last two. The sound fix is to refuse while the port's own nodes answer the command.
Also, `--timeout` did not bound this watch: one of 10 s took 33. [Both are fixed](running_port_is_given_up_while_its_hearer_restarts.md).
