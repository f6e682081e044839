//! Printing that survives a closed pipe or terminal. `println!` would panic there, perhaps halfway through a job.

/// A line of a command's result, on stdout.
macro_rules! say {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stdout(), $($argument)*);
    }};
}

/// A line of progress or warning, on stderr.
macro_rules! note {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub(crate) use {note, say};

/// This program as the user called it, for commands that they can paste.
pub fn program() -> String {
    std::env::args_os().next().map_or("tidemark".into(), |name| name.to_string_lossy().into_owned())
}
