"""After a restore, a foreign key that an earlier release imported still lets a parent be deleted under another port's child.

Class: wrong
Promise: P83, "A foreign key holds at every position, across owners too".
Cause: the restore took the key's crossings from the backup, which lists too few.
Right outcome: the DELETE gets 55T03, and a parent of a key that does not cross can be deleted. Under `tidemark.restoring`, the keys are
stored as that release stored them.
"""

from _limits import patiently
from defaults import attempt, cluster, connect, failed, sql, tidemark, verdict

CLUSTER = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n"
PARENTS = ("customer", "ship")

with cluster(CLUSTER) as (folder, sites), cluster(CLUSTER) as (new_folder, new_sites):
    a = connect(sites["A"])
    sql(a, "CREATE TABLE bookings (port text PRIMARY KEY, customer int, ship int) WITH (tidemark.owner_column = port)")
    patiently(sites["B"], "INSERT INTO bookings VALUES ('B', 1, NULL)")
    for parent in PARENTS:
        sql(a, f"CREATE TABLE {parent} (id int PRIMARY KEY); INSERT INTO {parent} VALUES (1)")
        settings = "SET LOCAL tidemark.restoring = on; SET LOCAL tidemark.trust_existing_rows = on"
        sql(a, f"{settings}; ALTER TABLE bookings ADD FOREIGN KEY ({parent}) REFERENCES {parent}")
    for place, command in ((folder, "backup"), (new_folder, "restore")):
        if (done := tidemark(place, command, f"{folder}/saved")).returncode:
            failed(done.stderr)
    answers = [attempt(connect(new_sites["A"]), f"DELETE FROM {parent}") for parent in PARENTS]
verdict(answers != ["55T03", 1], f"the DELETEs gave {answers}")
