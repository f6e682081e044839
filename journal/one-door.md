# One door, which holds back only those who fill a stage

**The problem.** [The door](the-door.md) had become a cause of refusals: at a hub that only stalled, at ports that forwarded, and for light writes beside heavy ones. Five controllers could refuse a transaction
for load: the site's door, two sorts of door for a kind, the client threads' shedding, and the leader's admission. The simulator ran only the last, and its work took no time.

**Where that leaves it.** There is one door, in `session/src/door`, with no clock or task. Shedding and admission are deleted. The simulator runs it on threads that take time.

## The design

| question | before | now | why |
| --- | --- | --- | --- |
| What is a queue? | 20 ms of work at the leader; most probes 5 ms late. | A stage has not once got to the end of its work in 100 ms. | A limit that ends shorter spells leaves the stage idle. This one cannot, so a load that fits gets through. |
| Who is limited? | Everyone, and wide or slow kinds more. | The kinds that ask the most of that stage, as many as make up a fifth of what it does. | It goes by what is *offered*, so a flood gives way to an ordinary kind that has up to 80% of the site. |
| What does a kind cost? | Wide or not, for good. | A mean of its units and rows, which a strained leader puts in each answer. For the client threads, its statements after the first. | A refusal costs those threads as much as a single call does. |
| When is a line refused? | Waits over 0.2 s for a second. | Over 0.4 s for a second in which the backlog has not shrunk. | After a stall the waits are long and falling. |
| Who refuses reads? | Shedding. | Nobody. | Each connection has one statement under way, so their queue is bounded, and a refusal saves next to nothing. |

We also weighed fair queueing, with one limit and equal shares of it. A flood would then take half of the site from an ordinary kind that needs 60%, and kinds that wait for other ports would pay for their places and not for their work.
