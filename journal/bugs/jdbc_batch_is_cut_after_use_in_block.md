# A JDBC batch under one id committed only its first row

**Found by.** An independent test of clients and drivers.

**How it showed.** It took generated keys, and an earlier run of that batch in a block on the same connection. The rest got `55T06`.

**Cause.** JDBC is told a fixed size for each column so that it never cuts a request. The short way for a whole call described them without that, and the driver kept those sizes.

**Fix.** A call of JDBC that asks for a description takes the ordinary way.

**Cost.** Those calls pay for a portal.

**Test.** `tests/defects/sessions/jdbc_batch_is_cut_after_use_in_block.py`.
