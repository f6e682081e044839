# Stopping a node without breaking a request

**The problem.** A rolling restart at peak [broke 83 requests](past-runs-at-scale.md#faults-at-the-same-load-and-size). A stopping node let a statement finish, but it said farewell to a connection
even if the next request was already in the socket, or a block was open. And a farewell to an idle terminal can always cross its next request on the wire.

## Options

| | |
| --- | --- |
| Hand the sockets to the next process | Not built. TLS keys, prepared statements and open blocks would have to go with them, and it does nothing for a machine's reboot. |
| Read the socket once more before the farewell | Built, but not enough. It leaves a round trip in which the two can cross, for each of 30,000 terminals. |
| **Say farewell right behind an answer** | Built. The client was waiting for that answer, so it has nothing on the way. |

PostgreSQL's protocol has no way to say "finish, and then go elsewhere". So a stopping node ends each connection when it next comes to rest, which is after an answer and outside a block. It waits for that
for as long as connections keep leaving, and 5 s at most. Then it ends the idle ones, a few at a time. An open block gets 2 s more.

## Measured

All 42 nodes were restarted in turn under load, with 15,000 terminals on three virtual machines.

That was one run at 8,000 transactions a second, and 4 of about 880,000 requests lost their connection. Nothing else was refused, and the booking p99 over the whole restart was 15.5 ms.
That build stopped waiting after 0.1 s without a departure, and after 3.5 s at most. The longer waits above came afterwards, and have not been measured.

What is left are terminals that stayed idle for the whole wait, and then spoke within a round trip of the farewell. Their requests had no effect. No server can rule that out, and a client that
never looks at an idle socket, such as pgbench, finds out only with its next request in any case.
