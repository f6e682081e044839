# A prepared statement's literal moved with the zone

**Found by** an independent test of time zones.

**How it showed.** After `SET TIME ZONE`, a prepared DELETE removed a row that PostgreSQL keeps.

**Cause.** The statement is kept as text, and was compiled in the zone of each execution.

**Fix.** Its description lists its local times. At the first Bind or EXECUTE in another zone, the session writes their offsets into
the text (`local_times.rs`). Where it is not sure which string is the literal, the statement gets `0A000`. A driver's gets that
once for each change of zone, since psycopg never prepares again.

**Siblings.** Arrays and composites are covered. Not covered: a function's body, a prepared DECLARE, and a change of zone between Bind and Execute.

**Cost.** That refusal, and one test of an `Option` in each call. A request id that is repeated across the change of zone has another text.

**Test.** The script, and `drivers_statement_keeps_its_local_times`.
