//! SQL and PL/pgSQL, compiled to reads and writes of keys.
