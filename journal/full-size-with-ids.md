# The full size with request ids

## The questions

[The last run at full size](full-size-again.md) sent no request ids, although the manual tells every application to. One machine has no room for a billion records, and is full before blocks reach the peak. So only more machines can say:

1. Where does the time go with an id on every write, and what does the id cost among 100 ports?
2. Does a history that is recorded beside that load and beside faults keep every promise?
3. Is `orm` refused at 25,000 a second on 14 separate machines, where CPU is not short, and was `d35c3701`?

The smallest cluster that holds the load is the one used before: a machine for each port, 370 cores in all, and one more machine to record.
