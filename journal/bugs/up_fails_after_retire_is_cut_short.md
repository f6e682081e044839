# `up` failed after `retire` was cut short

**How it showed.** The folder still listed the removed port. Its nodes were told that they were retired and exited, and `up` stopped all the others.

**Cause.** `up` took that exit for a failure.

**Fix.** A retired node exits with a status of its own, and `up` goes on without its site.

**Test.** `tests/defects/placement/up_fails_after_retire_is_cut_short.py`.

**Cost.** None known.
