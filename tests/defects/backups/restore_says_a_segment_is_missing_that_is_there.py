"""While a site saves to a folder, `restore` and `restore --check` often say that a segment is missing, although the backup is whole.

Class: wrong
Promise: docs/continuous-backups.md: of `--until`, "The default is the last position that every site has saved", and "A damaged or missing object
is named, and no cluster is made."
Cause: crates/archive/src/bucket.rs, Bucket::list, and inventory.rs, Inventory::end, take a listing that has a segment to have all earlier ones.
That holds for S3, which lists in the order of the names. object_store's LocalFileSystem walks the folder with readdir, which on ext4 goes in the order of
hashes, and POSIX leaves open whether it shows a file that is made meanwhile. So of two segments that are saved during the listing, the later is
often shown and the earlier is not. `end` chooses the later one, and `thread` reports the hole as damage. A default week is 604,800 files for each
site, whose listing takes many seconds. Here 60,000 files that are no segments stand in for 17 hours of them, only to make the listing as long.
Right outcome: the check succeeds every time: the tail is listed again, or the default position is taken from before the listing began.
"""

import glob
import os
import re
import subprocess
import tempfile

from _continuous import await_saved
from defaults import BIN, cluster, connect, failed, sql, verdict

TRIES = 20


def checks(url):
    runs = [subprocess.run([BIN, "restore", url, "--check"], capture_output=True, text=True) for _ in range(TRIES)]
    return [run.stderr for run in runs if run.returncode]


with tempfile.TemporaryDirectory() as store:
    with cluster(f'[sites]\nA = 1\n[backup]\nto = "file://{store}"\nevery = "100ms"\n') as (folder, sites):
        sql(a := connect(sites["A"]), "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")
        await_saved(f"file://{store}", a)
        first = min(glob.glob(f"{store}/*/A/*/log/*"))
        log = os.path.dirname(first)
        for n in range(60_000):
            os.link(first, f"{log}/earlier-{n}")
        live = checks(f"file://{store}")
    control = checks(f"file://{store}")
    named = [match[1] for text in live if (match := re.search(r"segment file://(\S+) is missing", text))]
    there = [name for name in named if glob.glob(name)]
if control:
    failed(f"the backup of the stopped cluster fails its check: {control[0]}")
verdict(
    bool(there),
    f"while the site saves, {len(live)} of {TRIES} checks fail, and {len(there)} name as missing a segment that is there; once it has stopped, none fails",
)
