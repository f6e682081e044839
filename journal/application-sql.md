# The SQL of somebody else's application

## The problem

Our SQL had grown from the freight schema. We wrote about 130 statements that a shop with customers and orders might send, and
ran them here and on PostgreSQL 15. None gave a wrong answer, but the very first, a table with a `date`, was refused, and so were
WITH, UNION and UPDATE ... FROM. Some refusals misled: a partial index got "WHERE is not supported", and VACUUM, LISTEN and
TRUNCATE all got one hint, about functions.

We added what lives entirely above `Access`. Whatever only reads and writes through that is serializable without further proof.

## The choices

- **WITH is compiled anew at each use**, and not kept as rows, so it needs no new step at run time. That equals PostgreSQL's one
  run unless it is volatile, which is refused. Putting it in while parsing would have been shorter, but would let it see the
  columns around the place where it is used. A chain of them can double the plan or deepen it at each link, so both are counted.
- **UPDATE ... FROM is a join** with the table as one input. Turning it into EXISTS would have read every owner's rows of the table,
  and so waited for ports that it does not need.
- **`date` and `timestamp` are held as a `timestamptz` in UTC**, and use its functions wherever an implicit cast gives the same.
  The sweep of 182,600 expressions against PostgreSQL found two places where it does not, both with a literal that has an
  offset: `date('...+08')` and `age('...+08', timestamp)`. They got forms of their own. Some error messages still name `timestamptz`.
- **Time zones come from a database inside the program**, not the machine's, so that a transaction that runs on two nodes gets
  one answer. A change in some country's law then takes a new build.

## Savepoints, left out

SAVEPOINT and RELEASE alone would be a few lines, and would let drivers' nested transactions start. They would then fail on the
error path, in production. ROLLBACK TO needs COMMIT to replay the undone statements and their errors too, since the client acted
on them, and to drop their writes. So all three are refused. SQLAlchemy sends one when it connects, unless told not to look for hstore.

## Query cancel in `verify`

It had been tested only without faults. Now a client at each node cancels half of its transactions. Three planted mistakes were
each caught in a run of 15 s: keeping a cancel request that came while nothing ran (17 anomalies), not passing it to the leader
(32), and answering "cancelled" without waiting for the leader's word (100 refused writes that took effect). The real code had no
anomaly in 90 s and 18 kinds of fault.
