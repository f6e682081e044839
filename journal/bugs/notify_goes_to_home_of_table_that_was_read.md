# A NOTIFY went to the home of a table that had only been read

**Found by** an independent test of consumers.

**How it showed.** A transaction read a home table and notified. It was heard at the home, and not at its own site.

**Cause.** A read of a report copy is taken as a guess that the transaction will write at that owner. A notification is written at whichever site runs it, and so never disproved the guess.

**Fix.** At COMMIT the owner refuses notifications (`55T03`), unless some statement has written or could have changed or locked rows. That is what a site which forwards nothing answers.

**Siblings.** `pg_notify` in one statement, and a block that reads rows of which its site has no copy. A write that finds no row still notifies at its owner.

**Cost.** A transaction that only reads another port's rows and notifies is refused, where it used to be heard at that port.

**Test.** The script of this name, and `effects_go_to_another_site`.
