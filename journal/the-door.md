# The door: overload waits before it begins

New blocks and writes wait at their node while the work that has begun is queueing. [The manual](../docs/overload.md) says what users see.
