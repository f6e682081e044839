"""Blocks that compete for one row with a writer that never pauses."""

import contextlib
import threading

from defaults import attempt, cluster, connect, sql

READ = "SELECT n FROM hot WHERE port = 'A'"


@contextlib.contextmanager
def hot_row():
    """Yields a function that says how many tries, up to 8, a block needs that reads the row and then runs some statements."""
    with cluster("[sites]\nA = 1\n") as (_, sites):
        writer, done, wrote = connect(sites["A"]), threading.Event(), threading.Event()
        sql(
            writer,
            "CREATE TABLE hot (port text PRIMARY KEY, n bigint, note text) WITH (tidemark.owner_column = port); INSERT INTO hot VALUES ('A', 0)",
        )

        def keep_writing():
            while not done.is_set():
                attempt(writer, "UPDATE hot SET n = n + 1 WHERE port = 'A'"), wrote.set()

        def tries(*statements):
            connection = connect(sites["A"])
            for count in range(1, 9):
                sql(connection, "BEGIN")
                answers = [attempt(connection, READ)]
                # The second of these writes began after the read. During a turn there is none.
                all(wrote.clear() or wrote.wait(0.03) for _ in range(2))
                answers += [attempt(connection, it) for it in (*statements, "COMMIT")]
                if not any(isinstance(it, str) for it in answers):
                    return count
            return count

        (thread := threading.Thread(target=keep_writing)).start()
        try:
            yield tries
        finally:
            done.set(), thread.join()
