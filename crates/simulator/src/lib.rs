//! Drives the core through seeded faults, and checks every answer.
