# What a hundred ports cost

**The problem.** 300 nodes on one machine took 14 to 20 cores at 50 transactions a second, and as many with none. Their threads woke 180,000 times a second.
Among many sites, both clocks now move in one entry, and a quiet leader serves other sites in rounds.
