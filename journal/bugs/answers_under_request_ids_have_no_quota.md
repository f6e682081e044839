# A role could fill the disks with answers under request ids

**How it showed.** A terminal that may call one function sent `SELECT book(), repeat(...)` under new ids. Its site kept each answer, of up to 64 MiB, for 24 hours.

**Cause.** Nothing counted them.

**Fix.** A role outside `tidemark_writer` may have 64 MiB of records over 8 KiB each day at each site (`crates/executor/src/quota.rs`). The counter is a row that is
written with the id, and expires like one. A write over the quota gets `54000` and has no effect, so every id that is used still has its answer. Smaller records do
not touch the counter, so ordinary bookings do not conflict there, and go on when the quota is spent.

**Tests.** `answers_under_request_ids_have_no_quota.py` and `answer_quota_refuses_before_any_effect.py`, in `tests/defects/security`.

**Cost.** A new kind of row among the request ids. One role's writes with large answers conflict on it, and are refused for the rest of the day once it is spent.

**What it does not cover.** Each commit can still leave 8 KiB, as it leaves its entries in the log and the change feed. Rows have no quota, which is why members of `tidemark_writer` have none here.
