# A model of request ids

**The problem.** Nine scripts showed a request that took effect twice or was told something false, most with no fault. The argument in
[One request id, two owners](one-id-two-owners.md) covered only ids that are recorded under a referral. A sell-out records one with none, and a group has several sites.

[`model/src/ids.rs`](../crates/model/src/ids.rs) has three attempts, three sites, a group, and a port that may be lost. Five scenarios have 50,000 states in all, and take 0.2 s.
Eleven planted mistakes are each found in at most eight steps. Seven of them were in the code.

## The rules

1. **An attempt that has been shown answers is known by its first query.** A request in one piece is still compared whole, on which `tidemark each` relies.
2. **A port answers nothing while its referral stands,** not even a block's first query or an error. It has the referral withdrawn first.
3. **An owner's answer counts only once the port names that owner.** A sell-out that finds another sell-out's record goes on to the other owners.
4. **A write to a group fences and reads a key that stands for its id,** and looks for the other members' tries again as it commits.
5. **Under `await_standby`, each step waits for its site's standby,** and the attempt ends if that is absent.
6. **Every site is told of a referral,** so any heir has it. **A restored id counts at a group's other members,** since it does not say where it wrote.

| for rule 4 | verdict |
| --- | --- |
| Ask every member | A further round trip, also for the member that needs no fence. |
| A row for the id among the group's rows | Right by the two rules, but it is one more fragment, with its own standing fence, expiry and format. |
| **A key with no row, in the tables that it writes anyway** | Chosen. It goes with the same fence, and a standing fence covers it already. An earlier release takes it like any span. |

| for rule 3 | verdict |
| --- | --- |
| Test for a withdrawal before the look-up | It saves a repeat one local commit, but needs every owner to have the fix, and leaves two ways to an answer. |
| **Send every answer through the port** | Chosen. It deletes both shortcuts. |

## Wrong guesses

- *A booking's answer must outrank a sell-out's at the port.* That was written, and planting its absence broke nothing: where it would matter, an earlier answer was false already. It was deleted.
- *The model's first counterexample was a bug of the rules.* It was the model's, whose commit at a member did not read the withdrawal again.

## What is left

- Two members' attempts can miss each other while one is on its way, if the upper member's uses none of the tables that the lower's writes.
- An attempt that writes nothing leaves no sign among a group's rows, so a later one at another member may still book.
- A port that is also an owner answers from another port's sell-out, without asking the other owners that this has read. The model leaves that case out.
- Without `await_standby`, a port can be lost after its write has reached the owner, and before its referral has reached anybody.
- A restored id counts at each group that its site has been in, and at every group if its site is the heir of one that was retired earlier.
