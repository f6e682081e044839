# Deleting a bad line made a resumed load repeat rows

**How it showed.** The second run exited 0 with thousands of rows twice.

**Cause.** All later batches had other contents, and so new request ids. Nothing compared the file with what had been sent.

**Fix.** The progress file has a digest of each batch that may have been loaded. A run that resumes first reads the file, and
sends nothing unless all of those are where they were. It also stops at a batch whose outcome is unknown and whose request id has
run out, and tells the operator how to settle it.

**Test.** `tests/defects/backups/load_repeats_rows.py`; in `crates/tidemark/tests/load.rs`,
`a_load_does_not_resume_once_a_loaded_row_has_changed` and `a_batch_whose_request_id_has_run_out_is_not_sent_again_on_a_guess`.

**Cost.** A load that resumes reads the loaded part of its file twice, and so cannot resume from a pipe.
