# A proof before a port is given up

`retire --lost` took "I cannot tell" for "it has stopped" three times over: with no leader listening, with the wrong one listening, and with an answer that was minutes old.

Just before the removal, and before an heir is made the admin site, it now needs all of these (`retire/watch.rs`).

| finding | no | unknown |
| --- | --- | --- |
| No site has heard the port since it was found silent. | Refused. The next run hands over. | A survivor has not kept one leader for the last 3 s. It waits for 15 s, and then refuses. |
| None of its nodes has answered since then. | Refused, unless `--give-up-running`. | Its address takes a connection and gives no answer, as a paused node's does. The same. |

**Why not only a second look.** A port can come back, sell, save and die again while the backup is read. So the watch runs all the while, and keeps every sign.

**Why not a rule about listeners alone.** A handshake may take any time, and a port may have business with one site only. The port's own nodes are the only witness that is always in a position to know.

**What stays the operator's word.** A connection that is refused, or gets no reply in 2 s, counts as gone, or no burnt port could be retired. So a port that neither the operator nor any site reaches is given up
while it runs. A command that was itself suspended [begins again](bugs/port_that_returns_while_retire_is_suspended_is_given_up.md).

**We expected many tests to need the new flag.** Of the 202 scripts that retire a port, three did, and one of the Rust tests. The others kill it first.
