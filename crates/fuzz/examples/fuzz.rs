//! `fuzz TARGET COUNT [FIRST]` runs blind mutations. `fuzz TARGET FOLDER` writes the examples there, for libFuzzer.

use std::path::Path;
use std::process::ExitCode;

use tidemark_fuzz::Target;

fn main() -> std::io::Result<ExitCode> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let Some((target, what)) = arguments.first().and_then(|name| Target::named(name)).zip(arguments.get(1)) else {
        eprintln!("usage: fuzz message|peer|sql|client COUNT [FIRST] | FOLDER");
        return Ok(ExitCode::FAILURE);
    };
    if let Ok(count) = what.parse::<u64>() {
        let first = arguments.get(2).and_then(|first| first.parse().ok()).unwrap_or(0);
        println!("{} of {count} inputs got past the first checks", target.run(first..first + count));
    } else {
        std::fs::create_dir_all(what)?;
        for (number, example) in (target.examples)().iter().enumerate() {
            std::fs::write(Path::new(what).join(format!("example-{number}")), example)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
