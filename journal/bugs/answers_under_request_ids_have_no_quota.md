# A role can fill the disks with answers under request ids

**Still open.** Nothing is lost or answered wrongly: a full disk refuses writes with `53100`.

**How it shows.** A terminal that may call one function sends `SELECT book(), repeat(...)` under new ids. Its site keeps each answer, of up to 64 MiB, for 24 hours.

**Cause.** There are no quotas on disk, for these or for rows.

**Why it stays.** A limit on each answer only slows the filling, and takes the first answer from an honest repeat. A limit for each role needs a counter that
all its writes change, which would make them conflict, and a setting, since no one amount suits both a till and a loader. Neither was built.

**Test.** `tests/defects/security/answers_under_request_ids_have_no_quota.py`, which is expected to fail.
