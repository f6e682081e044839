//! Records what clients see while faults strike, and judges the record.
