//! The front door: the PostgreSQL protocol and client sessions.
