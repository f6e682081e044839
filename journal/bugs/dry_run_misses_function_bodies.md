# `import --dry-run` passed functions that could never run

**How it showed.** A function with `PERFORM pg_notify(...)` was not among the refused statements, and got `0A000` at its first call.

**Cause.** A dump turns `check_function_bodies` off, and has its functions before its tables. PL/pgSQL also keeps an error of compiling until that
step is reached.

**Fix.** The trial ends by making each function again under `tidemark.check_whole_bodies`, and lists those that get `0A000`. Other errors are left
alone, since a real database may hold a function whose table has gone.

**Test.** `a_dry_run_names_each_function_that_could_not_run` in `crates/tidemark/tests/tools/moving.rs`.

**Cost.** Such a function must be changed or taken out of the file before the import. Only its first unsupported part is named.
