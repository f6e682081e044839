# An overloaded owner closed the door of a port that forwarded to it

**Found by** an independent test of the limits, after a review of the design.

**How it showed.** A port with time to spare held back and refused its own local bookings, because the owner to which it forwarded other blocks was overloaded.

**Cause.** The node took the strain in a forwarded answer for its own leader's.

**Fix.** A transaction gives its place back when it is forwarded, and its answers are no sign. The owner has a line of its own for it.

**Siblings.** Forwarded transactions also kept their places while they waited for the owner, so they would have filled any limit that their port had for a reason of its own.

**Cost.** None is known.

**Test.** The script, and `an_overloaded_owner_holds_back_nothing_at_a_port_that_forwards_to_it` in the simulator.
