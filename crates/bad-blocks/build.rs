//! Compiles `cpp/` against the headers of the very RocksDB that is linked.

use std::path::PathBuf;

fn main() {
    let bindings =
        std::env::var_os("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys exports its folder");
    let rocksdb = PathBuf::from(bindings).join("rocksdb");
    let mut build = cc::Build::new();
    build.cpp(true).std("c++20");
    for headers in [rocksdb.join("include"), rocksdb.clone()] {
        // As system headers, so that their warnings are not taken for ours.
        build.flag("-isystem").flag(headers);
    }
    // The layout of RocksDB's internal classes depends on these, so they must be those of its own build.
    for name in ["NDEBUG", "OS_LINUX", "ROCKSDB_PLATFORM_POSIX", "ROCKSDB_LIB_IO_POSIX", "HAVE_ALIGNED_NEW"] {
        build.define(name, None);
    }
    // RocksDB computes checksums in software unless the whole build has the flags of .cargo/config.toml, which
    // `cargo install` ignores. This copy has them in any build, and the linker then leaves out RocksDB's own.
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|arch| arch == "x86_64") {
        let mut checksums = build.clone();
        checksums.file(rocksdb.join("util/crc32c.cc")).flags(["-msse4.2", "-mpclmul"]).warnings(false);
        checksums.link_lib_modifier("+whole-archive").compile("quorate_crc32c");
    }
    build.files(
        ["tables", "database", "files", "filter", "cache", "sieve", "pace", "reuse"]
            .map(|name| format!("cpp/{name}.cc")),
    );
    build.compile("quorate_bad_blocks");
    println!("cargo::rerun-if-changed=cpp");
}
