//! The cluster file, and the planner that orders its sites.
