//! The version of this program, which its packages have too.

use std::sync::LazyLock;

/// `0.FORMAT.COMMITS`, which is higher for every later release, so that a package manager replaces the earlier one.
pub fn number() -> &'static str {
    static NUMBER: LazyLock<String> = LazyLock::new(|| {
        format!("0.{}.{}", quorate_protocol::version::supported().end(), env!("QUORATE_BUILT_COMMITS"))
    });
    &NUMBER
}

/// The same with the commit.
pub fn described() -> &'static str {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| format!("{} ({})", number(), env!("QUORATE_BUILT_COMMIT")));
    &TEXT
}
