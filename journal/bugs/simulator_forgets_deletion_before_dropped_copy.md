# The simulator forgot a lost site's deletion that only a dropped copy had reflected

**How it showed.** Seed 531058011 with `--mixed`, at `5461237f` and `826a1c25`, failed Serializability: a count and sum at site D gave 29 rows and 701, where the model had 30 and 727.

**Cause.** The model was wrong, and the store was right. The missing row is `berths (B, 7)`, with the value 26, and B had deleted it almost four seconds before the read.

1. B writes the row while E has a copy (2.5 s). That copy is then dropped.
2. B deletes the row while nobody has a copy (4.4 s), and acknowledges that.
3. D gets a copy (7.2 s). A fill sends no row that was deleted before. D answers the read (8.2 s).
4. All copies of B's berths are dropped (14.8 s), and B is lost (15.1 s).

The model keeps a lost site's write if it reached a survivor's store. The write had, and the deletion had not.
It knew of deletions that leave no trace in the copy that is kept, but here no copy was kept.

**Fix.** Where no survivor has a copy at the loss, the model applies all the lost site's deletions from before the gathering (`LostSite::keep`).
A survivor can have read those rows only while it had a copy, and such a read must reflect every earlier deletion.
Each read still has to match the model exactly. The check that a transaction is kept whole is unchanged, since rows with no copy are never said to be whole.

**Test.** The seed, which fails without the change and passes with it. There is no directed test.
The model of runs without SQL (`Remains::has`) is unchanged, and may raise the same false alarm.

**Cost.** None. Only the simulator's checks change, and every seed takes the same course.
