# What a statement in a block costs

**The problem.** A booking in a block cost about 290 µs more than a call, for each transaction of the mix, and all on client threads. At 25,000 a second that fills the machine.
The aim was to halve it. **It fell by 30 to 40 µs, which is about an eighth.** [The runs](counters.md#measured) are of all these changes together:

- Bind, Execute and Sync that arrive together take the short path inside a block too.
- The unnamed portal is a field, and no entry of a map.
- A prepared statement keeps the id of its outline, so its text is not scanned at each call. Its plan is looked up once.
- A connection has one idle timer, and does not make one for each statement.
- An answer's digest allocates nothing, and a snapshot no longer keeps a set that nobody read.

## Where the time was

These are shares of the client threads before the change, with four ports on four busy cores.

| | % |
| --- | --- |
| the kernel: send 16, epoll 6, receive 3 | 25 |
| seeking in the store | 5 to 8 |
| portals, and decoding messages | 7 |
| copying | 6 |
| the allocator | 3 |
| digests 2.3, the outline's id 1.5, the second look-up of the plan 1.5 | 5 |

The other half is flat. We think that it is cold caches: a thread wakes for one statement, after another process has had its core. No counters of misses were to be had, so that is not shown.
If so, removing functions one by one will not halve it.

## Why `careful` sometimes collapsed

This is a likely loop, and **not a proven one**. In six runs its retries and the copies' age rose with its latency: 1,446 retries and a p99 age of 136 ms at a median of 15 ms, but 3,302 and 372 at 38.
A slower block more often meets a replaced plan. Its retry gets a lease, and so do the next blocks that begin alike. Each lease held the site's late clock, which delays its partners, and each retry adds CPU to a full machine.
[Windows](windows.md) limit that hold to 10 ms for all but a last try. None of our six runs collapsed even without that.
The loop through CPU is still there: [on a slow host](counters.md#on-a-slow-host-they-collapse), blocks with counters collapsed in all five runs, with windows.

## Not taken from [the shelved work](shelved-work.md)

Its shedding of blocks acts on leases that windows have replaced. Its chains of runs pay only above 10,000 runs a second at one site, and the busiest has 4,000. We measured neither,
and that collapse says that some shedding of blocks is still needed.

## To try next

[The next attempt](the-layers-of-a-statement.md) has the counts, and what became of the guess about caches.

1. Bound the blocks that a node has under way while its statements are slow, and refuse the rest at their first statement.
2. The guided build, which saved 11 to 14% elsewhere. It has not been timed with counters.
3. Answer `BEGIN` without entering the session's machinery, and share an answer's columns instead of copying them.
4. Send a COMMIT's statements by id. It now carries every text, which the leader decodes and looks up.
5. Let a client thread that has just answered poll briefly before it sleeps, while cores are to spare. That would test the guess about caches.
6. Put the driver on another machine. It takes 3.6 cores, and its own delay counts twelve times in a booking.
