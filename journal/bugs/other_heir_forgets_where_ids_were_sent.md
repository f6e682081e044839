# An heir that was not the standby forgot where ids had been sent

**Found by** an independent test of recovery.

**How it showed.** A repeat there chose another owner, and booked again.

**Cause.** Such an heir learns of ids by their receipts, and a referral left none.

**Fix.** A referral leaves a receipt among the rows that every site holds, and an heir goes by the later of that and its own row. The key has the form of an id of no role, so earlier releases pass it over.

**Siblings.** A port with no standby, and a standby that was cut off, are now covered too, as far as the referral had reached any site.

**Cost.** Each forwarded write under an id sends every site a small receipt, which is kept for a day.

**Test.** The script of this name, and `heir_knows_where_ids_were_sent`.
