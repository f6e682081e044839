"""A store refuses a bulk deletion, and names a key that was not sent, as a gateway that rewrites keys does. The node exits.

Class: availability
Promise: docs/continuous-backups.md: "No write waits for" the saving.
Cause: object_store unwraps the look-up of that key.
Right outcome: the node goes on, and old objects are deleted.
"""

import _s3
from _continuous import becomes
from defaults import cluster, is_alive, verdict


class Gateway(_s3.Store):
    deleted = []

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(
            200, b"<DeleteResult><Error><Key>x</Key><Code>AccessDenied</Code><Message>no</Message></Error></DeleteResult>"
        )

    def do_DELETE(self):
        super().do_DELETE(), self.deleted.append(self.path)


_s3.serve(Gateway)
with cluster('[sites]\nA = 1\n[backup]\nto = "s3://bucket/x"\nbase_every = "1s"\nkeep = "1s"\n') as (_, sites):
    (node,) = sites["A"]["nodes"]
    becomes(lambda: Gateway.deleted or not is_alive(node), 90)
    verdict(not Gateway.deleted, f"{len(Gateway.deleted)} objects were deleted; the node runs: {is_alive(node)}")
