//! Reading a request's head, over either version of HTTP.

use http::HeaderMap;
use quorate_http2::Head;

/// The fields of a request's head.
pub trait Fields {
    /// The values of those with this name, which must be in lower case.
    fn all(&self, name: &'static str) -> impl Iterator<Item = &[u8]>;

    /// The first of them, if that is text.
    fn text(&self, name: &'static str) -> Option<&str> {
        str::from_utf8(self.all(name).next()?).ok()
    }
}

impl Fields for HeaderMap {
    fn all(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        self.get_all(name).into_iter().map(|value| value.as_bytes())
    }
}

impl Fields for Head {
    fn all(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        Head::all(self, name)
    }
}
