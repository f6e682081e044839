# The full size again

## The questions

Since [the first run at full size](where-the-time-goes.md), leaders work in cycles, quiet sites rest, the search for a lost port has changed, and nodes have a door.
One 32-core machine is full at 25,000 a second among 100 ports, and has no room for a billion records. So only more machines can say:

1. Do 300 nodes still start unaided, and take their schema at the first try?
2. Where does the time go now, at 25,000 a second, at 5,000 and at 50?
3. Are under 0.5% of the other ports' bookings refused while three small ports are cut off, or while a hub's leader is killed and a port loses power?
4. Does a history that is recorded beside those faults, at peak, keep every promise?
5. Is `world`'s p99 within twice `dense`'s on the same machines?
6. Does the door still [refuse calls at a starved hub](builds-on-the-same-machines.md#calls)?

The smallest cluster that holds the load is the one used before: a machine for each port, 370 cores in all, and one more machine to record.
