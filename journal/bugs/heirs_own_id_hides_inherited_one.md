# An heir's own request id hid an inherited one

**Who found it.** An independent check of the manual's limits.

**How it showed.** Two ports had each used the id `1`, and one handed over to the other. Its client's repeat got `55T06`, "Nothing was written".

**Cause.** The heir compared a repeat only with the first use that it found.

**Fix.** It compares it with every site's use of the id. If both requests are the same to the byte, nothing says which port's client is asking, and the heir's own counts. For the same reason a new request
under an inherited id is treated like one under any used id.

**Cost.** A repeat at an heir looks among the inherited ids too.

**Test.** `tests/defects/takeover/heirs_own_id_hides_inherited_one.py`.
