//! The engine, on rows in memory and against a real PostgreSQL.

mod database;
mod freight;
mod interface;
mod limits;
mod memory;
mod reads;
mod scripts;
