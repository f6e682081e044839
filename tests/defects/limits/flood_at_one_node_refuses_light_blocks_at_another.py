"""While a batch job floods the leader through one node, the site's other nodes hold back light blocks, and at times refuse them.

The desks' blocks change one row each, take 0.6 s at the client, and are a few percent of the leader's work.

Class: promise
Promise: C54 and docs/overload.md: a site "holds back the kinds of transaction that bring it the most ... Other kinds ... go first",
and "A slow link, disk or client holds nothing back".
Cause: crates/session/src/door/state.rs, `least_blamed`, takes the work of this node's kinds for the whole of the leader's. So a node
with no part in the flood always blames its largest kind, however small. `Kind::move_limit` then shrinks its places towards 60 ms of
its rate, though each block needs 600 ms.
Right outcome: the desks are not refused and get as much done, whichever node they use.
In the control they use the flood's own node.
"""

from _desks import flood_and_desks, make_tables
from defaults import cluster, verdict

with cluster("[sites]\nA = 3\n") as (folder, sites):
    site = sites["A"]
    make_tables(site)
    (_, control), (flood, seen) = flood_and_desks(site, site), flood_and_desks(site, site, node=1)
is_hurt = "53T01" in seen or seen.get("ok", 0) < 0.6 * control.get("ok", 0)
verdict(is_hurt and "53T01" not in control, f"desks at another node got {seen}, and at the flood's {control}; flood: {flood}")
