# A request with other parameters got the first one's answer

**How it showed.** Under one request id, `007` declared as an integer and then as text both got `INSERT 0 1`, and the second wrote
nothing. It should get `55T06`. Some other parameter had to be left without a type.

**Cause.** The fingerprint of parameters as they were sent left out the types that the client had declared.

**Fix.** It covers them.

**Test.** `the_same_bytes_under_another_declared_type_are_another_request` in `crates/tidemark/tests/sessions/request_ids.rs`.

**Cost.** None.
