# An S3 store's refusal put the session token in the log

**How it showed.** In an independent review, before any release had it.

**Cause.** S3 quotes an expired token in its answer, and the whole answer went to the log, `status` and the bundle.

**Fix.** A node keeps only the error's code.

**Test.** `tests/defects/security/store_error_shows_session_token.py`.
