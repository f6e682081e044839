# A forgotten `--lost-member` lost an acknowledged write

**Who found it.** An independent reading of the manual's limits.

**How it showed.** The flag stayed on at two nodes after the third had returned. A write was saved by the first and the third. The first then came back on an older disk, and the two flagged nodes went on without the write.

**Cause.** The flag held at every start, and a census left that node out even while it answered.

**Fix.** It is void once that node is heard: in the running process, and by a file in the data folder at each later start that still has the flag (`server/src/lost_members.rs`).
The disk that went back has lost that file, but the other has it, and one node is no majority.
Tying the flag to a term, as `--accept-loss` is, would have changed its syntax, and needed a new number at each restart while the node is away.

**Cost.** If the same node is lost again while the flag is still on, the operator must delete that file. The log says so.

**Test.** `tests/defects/disks/forgotten_lost_member_loses_write.py`.
