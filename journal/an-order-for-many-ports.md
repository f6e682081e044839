# An order for many ports

**The problem.** The score was made for 14 ports and one lane. It priced a total outage at 20 ms of the longest wait. Among 100 ports some port is usually
lost, and under `outages = "refuse"` each stops all the sites below it whose rows it copies. A port with 0.3% of the load could stop 38% of the sales.
And one more edge gave a wholly different order, since the search began from nothing.

## What a loss stops

The price now rises with the cube of the number of sites, in whole multiples of 14, so no plan for fewer than 28 changes. The cube is a guess that did well at once; I tried no other power.
The first two networks are made from real trade data, and the third is `tidemark network`.

| network | load stopped by one lost port: mean; median | longest wait with one lane, ms | backedges |
| --- | --- | --- | --- |
| 50 ports | 18.7% to 9.6%; 15.0% to 3.5% | 354 to 355 | 315 to 257 |
| 100 ports | 8.0% to 3.6%; 3.3% to 0.9% | 402 to 412 | 487 to 387 |
| `world` | 13.9% to 3.6%; 15.2% to 1.1% | 409 to 494 | 666 to 444 |

Sorting by load stops fewer still, but had taken the longest wait to 1,410 ms. The most that one port stops hardly moves (28 to 47%): that is a hub.

## Starting from the order in force

| option | why not, or why |
| --- | --- |
| Anneal from the old order | The heat that finds a good order also forgets the old one. |
| Charge for each edge that turns round | One more weight to tune, and small edits would still move sites for small gains. |
| **Keep the old order, unless the search's is a quarter cheaper** | Chosen. An edit moves nothing, but for a holder that a new edge on no cycle must pull down. A new site tries every place. |

Only `apply` does this. `retire` still searches afresh.
