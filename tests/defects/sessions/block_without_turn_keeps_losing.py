#!/usr/bin/python3
"""P21: a prompt block whose statements come to over 16 KiB gets no turn, and so does not commit by its third try.

Correct: it commits by then, as a smaller one does.
"""

import threading
import time

from common import attempt, cluster, connect, sql, verdict

with cluster("[sites]\nA = 1\n") as (folder, sites):
    writer, done = connect(sites["A"]), threading.Event()
    sql(writer, "CREATE TABLE hot (port text PRIMARY KEY, n bigint, note text); INSERT INTO hot VALUES ('A', 0)")

    def keep_writing():
        while not done.is_set():
            attempt(writer, "UPDATE hot SET n = n + 1 WHERE port = 'A'")

    def tries(note):
        connection = connect(sites["A"])
        for count in range(1, 21):
            sql(connection, "BEGIN")
            answers = [attempt(connection, "SELECT n FROM hot WHERE port = 'A'")]
            time.sleep(0.03)
            answers += [attempt(connection, f"UPDATE hot SET note = '{note}' WHERE port = 'A'"), attempt(connection, "COMMIT")]
            if "40001" not in answers:
                return count
        return count

    thread = threading.Thread(target=keep_writing)
    thread.start()
    small, large = ([tries("x" * size) for _ in range(5)] for size in (100, 20000))
    done.set()
    thread.join()
    verdict(max(large) > 3, f"the tries of blocks of 20 KB, up to 20: {large}; of small ones: {small}")
