"""A site on a disk from before a constraint was added serves before it has that again, and stores a row that breaks it.

Class: wrong
Promise: a node that comes back with an old disk catches up before it answers.
Cause: it served once the other sites had answered, although their answers showed a later schema.
Right outcome: the first answer to the insert is 23514.
"""

import shutil

from _takeover import fault, patiently
from defaults import cluster, not_staged, verdict

INSERT = "INSERT INTO slots VALUES ('A', -1)"

with cluster("[sites]\nA = 1\nB = 1\n[links]\nA.B = 150\n", "--memory", "128") as (folder, sites):
    a, b, disk = sites["A"], sites["B"], sites["A"]["nodes"][0]["data_dir"]
    patiently(b, "CREATE TABLE slots (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port)", 90)
    fault(folder, "kill", "A"), shutil.copytree(disk, f"{folder}/old"), fault(folder, "start", "A")
    patiently(b, "ALTER TABLE slots ADD CONSTRAINT has_room CHECK (free >= 0) NOT VALID", 90)
    if (answer := patiently(a, INSERT, 90)) != "23514":
        not_staged(f"A has not got the constraint: {answer}")
    fault(folder, "kill", "A"), shutil.rmtree(disk), shutil.move(f"{folder}/old", disk), fault(folder, "start", "A")
    answer = patiently(a, INSERT, 90)
verdict(answer != "23514", f"the insert gets {answer}")
