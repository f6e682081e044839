# A relay could have a program that is too old take in a message of a newer format

**Who found it.** A reading of [a failed test](relay_test_alters_the_relays_own_field.md). It was not shown on real processes.

**Cause.** The format of a detoured message was outside its seal, since relays raise it.

**Fix.** From format 11 the sender also seals the format in force. The receiver drops what it does not know, and `d253b174` cannot decode the longer contents.

**Cost.** One byte in each detoured message.

**Test.** `a_program_opens_only_what_was_sealed_in_a_format_that_it_knows` in `crates/core/src/detours/seals.rs`.
