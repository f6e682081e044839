"""After `retire --backup URL --key-file` has ended, the rows of the encrypted backup stay readable in the operator's folder.

Class: security
Promise: docs/continuous-backups.md, `key_file`: "Encrypts with AES-256-GCM ... nothing can be restored without it". the page
excuses it: "The extracted rows stay in `DIR/retire-SITE.backup`, unencrypted, so delete that afterwards."
Cause: crates/tidemark/src/commands/backup/continuous/lost_port.rs extracts them, and nothing deletes them once they are accepted.
Right outcome: once the rows are accepted, no file that `retire` has made holds them in the clear.
"""

import glob
import gzip
import os
import secrets
import tempfile
import time

from _limits import must, patiently, saved_position
from defaults import LOST, cluster, connect, not_staged, sql, verdict

MARK = secrets.token_hex(16)


def files_with_mark(pattern):
    def read(path):
        return (gzip.open if path.endswith(".gz") else open)(path, "rb").read()

    return [it for it in glob.glob(pattern, recursive=True) if os.path.isfile(it) and MARK.encode() in read(it)]


with tempfile.TemporaryDirectory() as store, tempfile.NamedTemporaryFile("w") as key:
    url, _ = f"file://{store}", print(secrets.token_hex(32), file=key, flush=True)
    with cluster(f'[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 20 }}\n[backup]\nto = "{url}"\nkey_file = "{key.name}"\n') as (
        folder,
        sites,
    ):
        b = connect(sites["B"])
        (
            sql(b, "CREATE TABLE cards (port text PRIMARY KEY, number text) WITH (tidemark.owner_column = port)"),
            sql(b, f"INSERT INTO cards VALUES ('B', '{MARK}')"),
        )
        saved_position(b, url, "--key-file", key.name)
        if files_with_mark(f"{store}/**"):
            not_staged("the backup itself is not encrypted")
        must(folder, "fault", "kill", "B"), time.sleep(4)
        words = ["retire", "B", "--heir", "A", "--backup", url, "--key-file", key.name, "--yes"]
        must(folder, *words, *LOST), must(folder, *words, "--accept")
        if patiently(sites["A"], "SELECT number FROM cards WHERE port = 'B'") != [(MARK,)]:
            not_staged("the heir lacks the row")
        left = [
            f"{os.path.relpath(it, folder)} (mode {os.stat(it).st_mode & 0o777:o})"
            for it in files_with_mark(f"{folder}/retire*/**")
        ]
verdict(bool(left), f"in the clear after the retirement: {left}")
