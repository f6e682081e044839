# One request id, two owners

**The problem.** A forwarded write used its id up at its owner alone. Two attempts that chose different owners each took effect, even from one connection and seconds apart. Before forwarding, a repeat at the same port had always been safe.
`attempts_choose_different_owners` sends 36 such pairs to one port: calls and blocks, at once, 50 ms and 2 s apart, between every two of three owners. 31 took effect twice. Now none does.

## What cannot be had

Take two attempts under one id: one is sent to port P and writes at owner O, and the other to Q and writes at R. Let {P, O} and {Q, R} have no site in common, and cut the network between them.
Each side sees just what it would see if its attempt were the only one. Then it must commit, since a write that needs no unreachable site commits ([guarantees](../docs/guarantees.md#what-a-lost-port-stops)). So both do.
With P = O and Q = R these are two local bookings, so forwarding has added nothing to this limit. Without a cut the same holds for as long as a local booking waits for no message.

So some site must be on the way of both. That is certain if they have the owner in common, or the port. Those two cases are now promised.

## The options

| option | covers | costs |
| --- | --- | --- |
| One arbiter for each id, by its hash | Every pair, if local bookings ask it too | A round trip for each local booking, and a lost port stops a share of all ids. |
| Use the id up at every owner whose rows were read | Attempts that part over a row, but not over time, chance or a client's own choice | A local booking reads its partner's rows too, so it would pay. |
| Refuse a program whose owner is not fixed by its parameters | Functions | A block's later statements are not known. A cancellation that looks its port up would be refused. |
| Tie the id to its first owner for good | One port | A function that finds "sold out" at the owner could not go on to the waiting list, even at its first attempt. |
| **A referral that can be withdrawn** | One port, whatever chooses the owner | One local commit before the trip. A trip more only if the owner changes. |

[`referral.rs`](../crates/executor/src/referral.rs) has the protocol. Each step is an ordinary transaction at one site, so the core knows nothing of it, and nobody holds anything meanwhile.

**Why it is enough.** The port's row names one owner and a number, and changes only by the port's own transactions. It names another owner, or the port commits the id itself, only after the owner has logged that number as withdrawn.
The owner logs that only if the id is unused there, and afterwards commits no attempt up to that number. Every attempt gets a higher number than the last, so one that is still on its way is shut out too.

## Figures

In the simulator, at a round trip of 100 ms and with the client on a follower, a call takes 103.4 ms without an id, and 105.6 with one. A local commit under an id makes one more lookup, which finds nothing. Without an id nothing has changed.

## Wrong guesses

- *Only attempts that overlap are at risk.* Any two were, unless the later read a copy with the earlier's write in it.
- *Only a commit across sites would help.* Nothing has to be atomic: a referral with no commit behind it is harmless.
- *The referral can be kept in the id's own row.* That would save the lookup. But a backup's ids give way to rows that the heir has, so a referral would have hidden a lost port's commit.

## What is left

- A dump has ids but no referrals, so after such a restore only the owner's id counts.
- An id that was referred to an owner can go nowhere else while that owner is out of reach or no longer accepts the port's writes, until it expires.
