//! Compiles `cpp/` against the headers of the very RocksDB that is linked.

use std::path::PathBuf;

fn main() {
    let bindings =
        std::env::var_os("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys exports its folder");
    let rocksdb = PathBuf::from(bindings).join("rocksdb");
    let mut build = cc::Build::new();
    build
        .cpp(true)
        .std("c++20")
        .files(["tables", "database", "files", "filter", "cache"].map(|name| format!("cpp/{name}.cc")));
    for headers in [rocksdb.join("include"), rocksdb] {
        // As system headers, so that their warnings are not taken for ours.
        build.flag("-isystem").flag(headers);
    }
    // The layout of RocksDB's internal classes depends on these, so they must be those of its own build.
    for name in ["NDEBUG", "OS_LINUX", "ROCKSDB_PLATFORM_POSIX", "ROCKSDB_LIB_IO_POSIX", "HAVE_ALIGNED_NEW"] {
        build.define(name, None);
    }
    build.compile("quorate_bad_blocks");
    println!("cargo::rerun-if-changed=cpp");
}
