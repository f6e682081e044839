"""An owner that is flooded with forwarded writes refuses its own clients' light blocks with `53T01`, and none of the flood.

The desks' blocks change one row each, take 0.6 s at the client, and are a few percent of the leader's work.

Class: promise
Promise: C54 and docs/overload.md: a site "holds back the kinds of transaction that bring it the most ... Other kinds ... go first".
docs/forwarding.md: an owner lets forwarded writes in "only while few of its own are ready to run".
Cause: crates/session/src/door/state.rs, `least_blamed`, takes the work of this node's kinds for the whole of the leader's. Forwarded
writes pass no door (`Visitor::note_request`) and keep the leader saturated, so the owner's door blames the desks and shrinks their
limit for as long as that lasts.
Right outcome: the desks are not refused.
In the control the same flood comes from the owner's own clients.
"""

from _desks import flood_and_desks, make_tables
from defaults import cluster, verdict

with cluster('sites = { A = 1, B = 1 }\nlinks = { A = { B = 20 } }\naccepts_writes = { A = ["B"] }\n') as (folder, sites):
    owner = sites["A"]
    make_tables(owner)
    (_, control), (flood, seen) = flood_and_desks(owner, owner), flood_and_desks(sites["B"], owner)
is_hurt = "53T01" in seen or seen.get("ok", 0) < 0.6 * control.get("ok", 0)
verdict(
    is_hurt and "53T01" not in control,
    f"beside a forwarded flood the desks got {seen}, and beside a local one {control}; flood: {flood}",
)
