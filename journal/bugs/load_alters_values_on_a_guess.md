# `load` still altered some values in silence

An independent check loaded 250 random files and 46 written by hand, and compared the rows. Three faults showed.

- One field `\N` made a tab-separated file COPY's text for certain. But a spreadsheet that has opened a dump keeps that field, and adds quotes
  of its own, which were then stored. With a CR or a doubled quote in the file, the format is now only a guess, so such a value stops the load.
  Treating every such file as a guess would refuse COPY's own output whenever a value starts with a quote.
- The decoder puts U+FFFD for what it cannot read, as in a UTF-16 file that is cut short, or under a wrong `--encoding`. That is now an error with its line.
- A `numeric` id that was written as `7.0`, as data frames do, did not move the sequence.

**Tests.** `load/source/tests.rs`, and `an_id_that_is_written_with_a_fraction_moves_the_sequence_too` in `crates/tidemark/tests/load.rs`.
