# A flood at one node had light blocks refused at another

**Found by** an independent test of overload.

**How it showed.** While one node's clients flooded the leader, blocks of one row got 1,179 done at that node. At another they got 234 done, and 563 of `53T01`.

**Cause.** Each door took its own node's kinds for all of the leader's work. So it always blamed its largest kind, however small.

**Fix.** A strained leader says how much it does in a second, for each of its site's nodes. That includes forwarded writes and the wide writes that it copies. A door blames nothing for the leader while its kinds together ask for less than half of that.
The test is of the node and not of each kind, since a flood may be spread over many nodes and kinds. Format 12 skips the field, and under its leader a door judges as before.

**Siblings.** [A forwarded flood](forwarded_flood_gets_owners_light_blocks_refused.md). Two remain, by reading. A node with over half of an even share still blames its largest kind, though another node has a larger one.
And a strained holder has the widest kind held back at every node of its writer.

**Cost.** A few bytes in each answer of a strained leader.

**Test.** The script, and in the simulator `a_flood_at_one_node_holds_back_no_light_blocks_at_any` and `unequal_floods_at_two_nodes_hold_back_no_light_blocks_at_the_third`.
