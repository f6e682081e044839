# A transaction with a `DO` was never forwarded

**How it showed.** Once the replay test judged its guests' refusals, 29 in one run had no cause. Each had a `DO` that only read or wrote rows, and got `55T03` or `42501`.

**Cause.** A `DO` may hold DDL, so a session lists it among its transaction's changes of the schema. Forwarding kept back every transaction with such a list.

**Fix.** Only plain DDL is kept back. The owner already refuses each write of the catalog by a forwarded run. Preparing a later statement no longer fails when its trial of the `DO` meets another site's rows.

**Test.** `a_do_is_forwarded_unless_it_changes_the_schema`, and the replay test with `--guests`.
