# The check of a loss forgot a row that only an earlier copy had shown

**How it showed.** `--forward` 1100056007 at `a395f9a8`: a read at A was not that of the serial order. Forwarding plays no part.

**Cause.** The check's. A rightly read B's row in a standby's copy, which was later dropped. B was lost 12 s after the read, with no copy of that table left.
The model keeps such rows until the gathering if a survivor has stored them. But it counts no store of a site that is in mid-reseed at the loss, as A was, so it left the row out.

**Fix.** A row of which no copy is left stays in the model until the gathering if any survivor has ever stored that version. So a read before then that lacks it fails too.

**Test.** The seed passes at `a395f9a8` with this check. The planted mistakes that lose a retired site's rows are still caught. It has no script.
