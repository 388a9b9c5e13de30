# Packages

*One binary in a wheel, an archive and a Debian package, with hardware checksums in any build.*

**The problem.** Quorate could only be compiled. `cargo install` also ignores `.cargo/config.toml`, and so built RocksDB with its checksums in software.

| Option | Verdict |
|---|---|
| maturin, with Zig as compiler and linker against glibc 2.28 | Chosen. It needs no container, and the archive and the Debian package reuse the wheel's binary |
| A manylinux container | It needs Docker |
| A static binary with musl | Not tried. It cannot use the system's resolver settings as glibc does |
| Refuse to start without hardware checksums | It tells users of the fault, and does not end it |
| Compile RocksDB's one checksum file again, with the flags, in `bad-blocks` | Chosen. It works however the build was started |
