# `retire --lost` gives up a running port while the other sites have no leader (open)

**How it showed.** `pipelines` retires live ports beside faults, and the scripts' helper always adds `--lost`. In one run the only other site was killed as a whole at about the moment that B's retirement began.
B was retired as lost although it had been running, and a row that had no copy was gone. The heir called B's rows incomplete, and refused writes to them.

**Cause, by reading.** `find_silent` asks only the other sites' leaders whom they hear, for 3 s. With no leader among them, nobody hears the port. It never asks the port's own nodes.

**Why it is open.** `--lost` is the operator's word that the port has stopped, and here that was false. Without the flag the command refuses. But it could have known better: it should count only time in which the others have leaders,
and refuse while the port itself answers. It was found after the last change to the release.

**Test.** It has no script. `pipelines` should not give that word for a live port, and can fail like this until it is changed.
