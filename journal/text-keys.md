# A lone text key is an id

**The problem.** Any primary key that began with a `text` column named the row's owner. Prisma's `id String @id`, graphile-worker and
pg-boss therefore got `42501` on their first insert: 4 of 21 open-source applications.

| option | why not, or why |
| --- | --- |
| Keep the rule, and point to the setting in the error | That was the state. The error comes after the migration, when the table has the wrong kind. |
| Go by the column's name, such as `port` | A list of ports has just that key, and is no port's own. |
| No text key names an owner | It would break every documented schema, such as `(port, id)`. |
| **A key of one column names none** | Such a table could hold only one row for each site or group, which is rare and easy to ask for. |

The cluster file, `tidemark.owner_column` and `tidemark.text_keys_name_owners = on` still make it the owner. The rule changes
with format 12, since a leader runs its followers' DDL. A table's kind is stored, and a restore always names the owner column, so
neither changes.

**The cost** fell on our own tests, where a table with one row for each port was the shortest to write. Over 200 statements now name their owner column.
