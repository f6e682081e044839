# A repeat times out on the lock of its own first attempt (open)

**How it shows.** A block under a request id takes an advisory lock, and has not yet committed. Its repeat, with a `lock_timeout`, gets `55P03` for that lock. The first attempt then commits.
The error is true of the repeat, and nothing takes effect twice under the id. But a client that has lost the first attempt's answer may take it for the request's failure, and book again under a new id (P6).

**Cause.** After such a timeout the session [asks the leader whether the id is used](committed_request_hears_plain_error.md). Only a commit uses an id, and a lock does not say under which id it is held.

**What was considered.** Nothing was built. Answering `40003` to every lock timeout under an id would tell each first attempt that its outcome is unknown, though it has plainly failed.
An exact fix must store the id with the lock's holder, which changes the format of locks.

**Test.** `tests/defects/sessions/overlapping_repeat_hears_lock_timeout.py`, which is expected to fail.
