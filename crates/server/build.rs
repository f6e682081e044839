//! LZ4 and PostgreSQL's parser each bundle a copy of xxHash under the same names, so the linker must be told to keep the
//! first. Neither copy is ever called: RocksDB does not use LZ4's frames, and we take no fingerprints of queries.

fn main() {
    println!("cargo::rerun-if-changed=../server/build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        println!("cargo::rustc-link-arg=-Wl,--allow-multiple-definition");
        println!("cargo::rustc-link-arg=-Wl,-z,max-page-size=0x200000");
    }
}
