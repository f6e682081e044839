# Rolling upgrades

**The problem.** Each of the last three formats needed every port stopped, and the only way back was a backup. Peers agreed on a version for each
connection, but nothing used it, and it could not have served: a stream is relayed, and logged by its holders. A folder was marked as newer at its first start.

## What was built

One number, the **format**, replaces the folder's and the peer protocol's. A program knows two. A decree in the control log says which is in force.
Three guards keep an older program out, and none relies on the operator:

| guard | closes |
| --- | --- |
| A node stops at a decree whose format it does not know: when it applies it, loads it or gets it in a snapshot, and as leader before it logs it. | All that is in a log or a store, since new events follow the decree. |
| A node hangs up on older programs before it sends anything under the decree, and refuses them from then on. A detour names the format. | New fields in messages, which an older program would skip in silence. |
| The folder is marked, within half a second. | The log's and the store's own files, which go by that mark. It also gives the plainest error. |

## Choices

**One decree or two?** The first design had two: every node marks its folder and reports that, and only then
does the format come into force. It needs a field in the members' heartbeats, another in pings, and a driver. It also needs every node, and among 100 ports some are
always away. And it is not enough: a node can lose its disk after it has reported, and come back on the old program. So the first guard is needed
anyway, and with that, the first decree buys only that a node which is taken back during the command keeps running. `tidemark upgrade` looks at the nodes instead.

**Should the format spread by the handshake?** A node could raise its own on meeting a peer with a later one, with no log at all. Then one node started on a
program two releases ahead would finish an upgrade that nobody had asked for, and shut out the rest. That node is now the one that is shut out.

**Should a new cluster begin in the newest format?** An empty folder cannot tell a new cluster from a replaced disk, and a replaced disk must be able to go back. The founding
leader could propose the decree, but a port that is first started late, on a newer program, would then do the same. So a cluster begins in the older format, and `status` says what to run.
Today a program knows only one.

**How to test two real programs.** A patch to a copy of the source would rot, and cargo would take the copy's crates for the originals. A switch in one program would
prove little, since that program could decode the new event. So the feature `next-format` adds an event and a stored field in a dozen lines, and `tests/upgrade/run` builds
with and without it. In the simulator both releases are the same code, and differ only in what they say they know. There the operator does not look before upgrading.

## What it costs

`tests/upgrade/run` restarts nine nodes on the next release and then on this one, beside eight writers. Its first run failed: one port answered nothing for 1.83 s.
That was [no matter of upgrades](bugs/handover_holds_answers_for_holders.md), but of any restart of a leader. With that mended, the longest gaps between a port's answers
were 0.20, 0.31 and 0.36 s, in one run of a development build on a crowded machine. 80 seeds of `simulate --upgrade` passed.

## Limits

- Nothing checks that a change has been given its gate. Each release must be tried beside the real one before it.
- No SQL is gated yet, so the executor is not told the format. The first such change must pass it through `Access`.
