# Spilling

**The problem.** A statement could hold 256 MiB, its answer included. Of 77 ordinary cases timed against PostgreSQL, four were refused for that: a GROUP BY of 500,000 groups, a join, COPY TO of 2 million rows and a cursor over them.

## Sorts, groups, DISTINCT and windows

One external sort serves all four. **No answer may depend on whether anything was spilled**, since a replay at another node may have no file to be had. So the merge is stable, groups come in the order of their keys either way, and `DISTINCT` sorts its late rows back into the order in which they came.
The random tests spill at thresholds of a few hundred bytes, and demand the very same order as without.

| option | why not |
| --- | --- |
| Raise the limit with the node's budget | It moves the cliff, and one report would take the memory of all the others. |
| Read the source again for each range of keys, which needs no disk | Quadratic, and wrong for a source that calls volatile functions. |
| Partition groups by hash | The order of the groups would depend on the spill. Sorting the overflow keeps the order, and reuses the sort. |

The groups that are in memory when the limit is met stay there, and only rows of further groups are spilled. So no accumulator needs a format, and a skewed table spills little.
A group's state also went from about 200 bytes an aggregate to 80, by moving what only variances and collections need behind a pointer.

**Not spilled:** the hashed side of a join. A partitioned join gives its rows in another order, and the inputs of a join call each other in nested loops. The planner hashes the smaller side, which cured the case above.

## Answers

An answer over 16 MiB goes to a file, from which the session sends it, or a cursor fetches in either direction. Its digest is taken over the rows' encodings, so it is the same whether they are in a file or in memory.

Its first row still waits for its last. Most answers have since come to be [streamed](streaming.md), and the file serves the others.
