# A reseed must end, and must not crash its writer

A holder that has been away for longer than the stream is kept is reseeded from a scan of the writer's rows. Two outside tests broke that.

## It never ended

The stream went on being trimmed during the reseed. If it was trimmed past the point at which the reseed had begun, the holder
needed another, which began again from the start of the outage and so took longer still. This happens whenever the write
rate times the length of a reseed exceeds the stream's limit.

| option | verdict |
| --- | --- |
| Begin each later reseed where the last one ended | Not enough. The scan reads every row however few have changed, so a reseed has a least length, and a busy writer with a large table outruns it. Kept as well, since it is nearly free. |
| Keep more of the stream while a reseed runs | It only moves the limit, and fills the disk. |
| Let the holder take the stream at once, and fill in the past behind it | It ends, but the holder's mark then no longer says what it has, and the read rule and the clock would both need an exception. |
| **Let the reseed follow the stream** | Chosen. The holder merges versions by position anyway, so updates from the stream go into the same chunks as the scan's. The holder's side does not change. |

A reseed now ends if the link is faster than the site writes. Chunks used to go one at a time; they now have a window, of which the scan may fill half, or [all while the stream is idle](bugs/reseed_held_to_half_a_window.md).
In the outside test, 60 MB behind a 150 ms link with the stream limited to 2 MiB, the holder caught up 3 s after the heal, with one reseed.

**What went wrong on the way.** My first script for this passed on the old code: its scan was too quick to be outrun. Once it failed there, it failed on
the new code too, for two reasons. The scan kept the window full, so the stream was followed a round trip late. And the outbox, when over its limit, dropped
even the records of the last moment, which nobody could have had yet. It now spares its newest segment.

## It crashed every leader in turn

A chunk's size was checked only between rows, so 300 versions of one 4 MB row made one chunk, which failed the assertion on the size of a frame.
Each new leader began the same reseed.

- A step of the scan may now end between two versions of a row. A long value goes in [pieces](pieces.md).
- Versions that were already hidden at the writer's horizon are left out, since the holder will never read there. Of those 300, one is sent.
- An entry is proposed as soon as it is full, not at the next poll. So neither several streams nor several large results can overflow one,
  and since a stream record is made from one entry, no site can commit a record that it cannot send.
- A message that is too large for a frame is dropped with an error in the log. Nothing should make one.
