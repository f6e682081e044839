# Triggers, handlers and dynamic SQL

Four of 21 applications that were tried need triggers, and migrations often use handlers and DDL in `DO`.

## A trigger is a function of its statement

Its function is compiled for each table that it is on, with `NEW`, `OLD` and the `TG_` variables as arguments, and linked into the
writer's plan. So rights, the scope, summaries and replays needed no new rule: they see a statement that calls a function. Copies apply
rows and run no SQL, so they cannot fire anything. A table without triggers pays one test of a pointer for each row.

| question | choice | why |
| --- | --- | --- |
| When do `AFTER` triggers fire? | In the queue of the foreign keys' notes | PostgreSQL has one queue for both, and applications see its order. |
| Which scope? | The session's, guarded as a definer function is | A trigger enforces a rule on the session, so that session must not hide rows from it. |
| Counters? | True numbers | `NEW` and `OLD` are what is stored, and a history should match. |
| A restore? | Triggers are made after the rows. A retirement writes as a restore does, which fires none. | Those rows have fired theirs once, and what that wrote is in the backup. |

## Handlers

A caught error undoes writes and keeps reads, since the handler's choice depends on them. Anything that says "try again" or "not
here" passes through `OTHERS`: a handler that swallowed a conflict would commit a result that no serial order gives.

## Late compilation

A body with `EXECUTE` or DDL compiles each step when it is reached, since an earlier step may have made its tables. The session must know
before a run whether the schema may change, and only the text tells it. So DDL is allowed only under `DO`.

## Not done

Constraint triggers, `INSTEAD OF`, event triggers, `session_replication_role`, `COMMIT` in a procedure, and `ALTER PROCEDURE ... RENAME`.
What triggers and time zones cost a booking that uses neither was not measured.

Of six applications that were then tried at one site, Alembic, Prisma and django-pghistory pass. n8n stops at `PRIMARY KEY USING INDEX`, and
Procrastinate at `SKIP LOCKED`. Airflow's set-up gets `40001` in a transaction that it does not retry.
