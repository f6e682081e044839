# The size of composite values

**Problem.** A composite value had one limit, checked in `Record::build`, and three sizes.
Its text doubles at each level of quotes, its JSON repeats every name, and a stored one grows when its type gains a field or a longer label.
Reading went through `build`, so a value that had grown could not be read, deleted or backed up.

| option | why not, or why |
| --- | --- |
| Refuse `ADD ATTRIBUTE` while a column has the type in an array | It takes away an ordinary migration, and does nothing for rows that have grown already, or for labels. |
| Have each owner prove that its rows still fit | The change would need every port, and a scan. It too leaves the old rows. |
| Fill stored rows up with NULLs, under the statement's meter | 300,000 elements and 250 new fields are 1.8 GB, so the row could still not be deleted. |
| **Leave the new fields out in memory, and check each size where it is made** | Chosen. A stored value takes what it took when it was written. |

**How it works.** `Record::values` may be shorter than the shape. `footprint` counts the missing fields as if they were there, so every
older bound on sorts, spills and messages holds as it did. `value/src/size.rs` has the other measures: `own_bytes` for what must always work,
`text_bytes` before anything is printed, and `weight` for answers. Text and JSON are written in one pass to a writer that can stop them.

A backup could not carry such a value as text: 100,000 elements of 1,500 NULLs are 150 MB, and a restore takes 72 MiB a row.
So `exact_text` packs it, without quotes, trailing NULLs or repeated labels. A write counts a value at least as its text, which bounds the packed form for good.
The restore of format 12 cannot read that form, so before format 13 it is used only for a value that this restore would refuse.

**A wrong guess.** Counting each label as 63 bytes when it is written looked simpler. But a label of quotes doubles at each level, so a safe count would have refused ordinary arrays.

**What is left.** A value whose text has grown past 128 MiB cannot be sent whole, so `pg_dump` fails on it and a replication slot stops at it, with `54000`.
An UPDATE that may change a value whose text has grown past 70 MiB must shorten it. A row that format 12 accepted is not restored if even its packed text is over 72 MiB, which takes over 36 MiB of `bytea` in composite values.
