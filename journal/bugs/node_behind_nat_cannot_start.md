# A node behind NAT cannot start

Class: outage

**Found by:** an independent trial of operators' ordinary jobs.

**How it showed:** a node whose address in the cluster file was a gateway's exited at once, and advised stopping whatever was using the port.

**Cause:** it listened on the address that it advertises.

**Fix:** `--listen`. It is a flag, since only that machine needs it, and in the cluster file it would have taken an `apply`. Nothing else stood in the way: each call already looked its name up afresh, and a
certificate names a node and no address. A node also counted those with its advertised host as sharing its cores, which behind one gateway they do not.

**Test:** `tests/defects/lines/node_behind_nat_cannot_start.py`. Its gateway forwards ports in user space, so nothing has been run through a kernel's address translation.
