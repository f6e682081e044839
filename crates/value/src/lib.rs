//! SQL values: their types, operators, functions and encodings.
