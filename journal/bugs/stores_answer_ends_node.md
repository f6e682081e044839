# A store's answer ends a node

Class: availability

**Found by:** a reading of the libraries.

**How it showed:** A stand-in for S3 refused a bulk deletion and named another key. The node exited.

**Cause:** object_store unwraps the look-up of that key.

**Fix:** objects are deleted one by one.

**Cost:** a request for each object, as its saving takes too.

**Test:** `stores_answer_ends_node.py`.
