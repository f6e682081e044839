# What 1,200 edges need

**The problem.** Among 100 ports the cost was paid for each edge, and hardly for each booking: 7 cores at 50 transactions a second, and 16 at 5,000.
[An earlier entry](a-hundred-ports.md) had tuned the old scheme. This one changes what travels between sites. All of it applies from 20 sites on.

## The least that is needed

`world` has 1,366 edges among 1,155 pairs of sites, 424 of them backedges, and a phase of about 195 ms.

| who needs what | how often | messages a second |
| --- | --- | --- |
| A holder needs its writer's marks | Once a phase | 7,000 packets |
| Each end must hear something new within a silence of 450 ms | Once a phase each way, to leave room for one that is late | 11,800 pings, of which half can go with those packets |
| A writer needs a proof of contact that is under 450 ms old | More often over a round trip of 180 ms | About 900 pings more |
| **Writes to sockets** | | **About 14,000** |
