//! The engine, on rows in memory and against a real PostgreSQL.

mod database;
mod explain;
mod freight;
mod indexes;
mod interface;
mod limits;
mod memory;
mod missing_functions;
mod ownership;
mod planner;
mod plans;
mod random;
mod random_indexes;
mod random_plans;
mod random_schemas;
mod random_scope;
mod random_together;
mod random_triggers;
mod random_types;
mod random_values;
mod reads;
mod scope;
mod scripts;
mod summaries;
mod system;
mod unique;
