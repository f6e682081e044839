# A request in a backup took effect again after its port's heir was lost too

**How it showed.** D made a booking, was backed up, and was retired with C as its heir. Then C was lost, and `retire C --backup` brought D's rows back from that backup. A repeat of the request at the new heir booked again (P73).

**Cause.** `retire` loaded the rows of every owner that C could write, but only the ids that C had answered for when the backup was made. D had still answered for its own then.

**Fix.** It also loads the ids of each site whose rows the lost one had inherited. If both have used an id, the lost site's own use is kept.

**Test.** `tests/defects/placement/request_repeats_after_heir_is_lost.py`.

**Cost.** More ids are loaded. No format has changed.
