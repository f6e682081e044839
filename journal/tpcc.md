# TPC-C against PostgreSQL

Freight was written for this store, so a standard workload is a useful check. [workloads/tpcc](../workloads/tpcc) has TPC-C at three sites of
three nodes. The rival is one serializable PostgreSQL 15 on the same cores, with no standby. So it does each write once, where we do it three times.

Transactions a second in three runs of 6 s each, taken in turn, with 24 warehouses at a fifth of the full size. Servers and pgbench shared an
8-core virtual machine, and Tidemark was a `dev` build of about `c072bda`. The consistency conditions held after every run.

| clients at each site | 6 | 24 | 96 |
| --- | --- | --- | --- |
| functions, Tidemark | 3,014; 2,700; 2,837 | 5,289; 4,998; 5,197 | **6,470; 5,369; 5,835** |
| functions, PostgreSQL | **4,929; 4,098; 5,086** | 4,512; 3,977; 4,816 | 3,180; 2,758; 3,155 |
| blocks, Tidemark | 871; 798; 893 | **1,665; 1,202; 1,819** | 1,690; 1,322; 1,525 |
| blocks, PostgreSQL | **3,141; 2,898; 3,098** | 1,815; 1,611; 1,806 | 360; 264; 365 |

Best against best, functions reach 1.15 to 1.3 times PostgreSQL's rate, and blocks 0.46 to 0.59. PostgreSQL retried a transaction 0.3 to 0.7
times on average, and over 4 times with the most clients in blocks. Tidemark never retried a function, and a block 0.02 times at most.

One run on the quiet 32-core machine, with a release build of `c90b1d9`, had 24 and then 144 clients at each site. Functions did 6,016 and 7,888 a second
against PostgreSQL's 5,232 and 2,951. Blocks did 2,642 and 2,111 against 3,259 and 232. PostgreSQL may do better there with fewer clients. Neither filled
that machine, and we did not find out what held either back on it.

## What holds it back

- **With few clients, the wait for a commit.** A leader closes a log entry every 4 ms, and a client has one transaction at a time. Eighteen
  clients cannot pass 4,500 a second, and a third of the machine is idle.
- **With many, CPU.** Blocks keep 7.1 to 7.6 cores busy, at about 4 ms a transaction against PostgreSQL's 2.3. Every statement runs twice, once
  on the snapshot and once in the replay at COMMIT, which is also sent the whole text of each. The profile is flat: about half is in the client threads,
  a third in the threads that run and replicate commits, and no function of ours has 1%.
- **Replication.** One run with one node a site reached 8,321 a second as functions, and 2,160 as blocks.

Three faults in the queues for rows held blocks back as well, and are mended: see [free rows](free-rows.md#what-went-wrong).

To pass PostgreSQL with blocks, a COMMIT would have to check the versions that the block read, and replay only the statements whose rows have
changed. That was not built.
