# Unique values that change hands

**The problem.** A slot sends a transaction's net effect, with its updates in key order. A subscriber checks its unique indexes at each row, so it stops if a row takes a value that a later one gives up. After a swap, no order of the net updates will do.

| option | why not |
| --- | --- |
| Keep every intermediate write, as PostgreSQL does | Each copy and each feed would carry several versions of a row at one position. |
| Order the updates by who needs whom | It fails for swaps, and a large update's pieces are in key order. |
| Send all updates of a table with a unique index as deletes and inserts | Consumers lose their own columns and the kind of change, where nothing would collide. |
| **Mark the rows that would collide, and send those last** | Chosen. |

The check of a unique value finds the entry that the same transaction has deleted, and so the giver. At commit, a taker whose key is below its giver's is marked. It keeps its place, so the change feed is as before.
A slot puts its update off until the other updates have gone. If another update needs one of its old values, it is deleted in its place and inserted then. So every row frees what others need in key order, and one pass will do.

What is put off stays in memory up to 256 KiB, and is otherwise read from the feed again. A change has always had two LSNs, so the count is the same.

We first meant to mark the giver. Its delete would have had to come before changes that were already sent.
