# `bench` panicked with `--request-ids` and bulk writes

**Found by.** An independent test at the limits.

**How it showed.** `bench --mix book=20,bulk=1 --request-ids` ended as its terminals connected.

**Cause.** The id was put at the start of a select list, and a bulk write is an UPDATE.

**Fix.** A write has it in a RETURNING, the manual's other form.

**Cost.** Such a write returns a row for each that it changes.

**Test.** `tests/defects/limits/bench_panics_with_request_ids.py`.
