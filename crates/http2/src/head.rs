//! The fields of a request's head. One that comes from HPACK's table is shared with it, and not copied.

use std::sync::Arc;

/// What HPACK counts for a field, beside its name and its value.
const FIELD_OVERHEAD: usize = 32;
const PSEUDO_NAMES: [&[u8]; 4] = [b":method", b":scheme", b":path", b":authority"];

#[derive(Clone)]
pub enum Field {
    Static(&'static (&'static str, &'static str)),
    /// Its `text` is the name and then the value.
    Own {
        text: Arc<[u8]>,
        name_bytes: u32,
        is_valid: bool,
    },
}

impl Field {
    pub fn new(text: &[u8], name_bytes: usize) -> Field {
        let (name, value) = text.split_at(name_bytes);
        let is_letter = |byte: &u8| byte.is_ascii_graphic() && !byte.is_ascii_uppercase() && *byte != b':';
        let is_valid = (PSEUDO_NAMES.contains(&name) || name.iter().all(is_letter))
            && !matches!(name, b"" | b"connection" | b"transfer-encoding" | b"upgrade")
            && (name != b"te" || value == b"trailers")
            && (name, value) != (b":path", b"")
            && !value.iter().any(|byte| matches!(byte, 0 | b'\r' | b'\n'));
        Field::Own { text: text.into(), name_bytes: name_bytes as u32, is_valid }
    }

    /// Its name and its value.
    #[inline]
    pub fn parts(&self) -> (&[u8], &[u8]) {
        match self {
            Field::Static((name, value)) => (name.as_bytes(), value.as_bytes()),
            Field::Own { text, name_bytes, .. } => text.split_at(*name_bytes as usize),
        }
    }

    pub fn size(&self) -> usize {
        let (name, value) = self.parts();
        FIELD_OVERHEAD + name.len() + value.len()
    }
}

/// A request's fields, with those such as `:path` first. Names are in lower case.
#[derive(Default)]
pub struct Head(pub(crate) Vec<Field>);

impl Head {
    /// The names and the values.
    #[inline]
    pub fn fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.iter().map(Field::parts)
    }

    /// The values of the fields that have this name.
    #[inline]
    pub fn all(&self, name: &'static str) -> impl Iterator<Item = &[u8]> {
        self.fields().filter(move |field| field.0 == name.as_bytes()).map(|field| field.1)
    }

    /// Its size as HPACK counts it, which is more than it holds.
    pub fn size(&self) -> usize {
        self.0.iter().map(Field::size).sum()
    }

    /// Whether its fields are valid, and it names a method, a scheme and a path once each, before all other fields.
    pub(crate) fn is_a_request(&self) -> bool {
        let (mut counts, mut is_in_order) = ([0; PSEUDO_NAMES.len()], true);
        for (place, (name, _)) in self.fields().enumerate().filter(|(_, (name, _))| name.starts_with(b":")) {
            is_in_order &= place == counts.iter().sum();
            let Some(which) = PSEUDO_NAMES.iter().position(|it| *it == name) else { return false };
            counts[which] += 1;
        }
        is_in_order
            && matches!(counts, [1, 1, 1, 0 | 1])
            && !self.0.iter().any(|field| matches!(field, Field::Own { is_valid: false, .. }))
    }
}

impl<'a> FromIterator<(&'a str, &'a [u8])> for Head {
    fn from_iter<T: IntoIterator<Item = (&'a str, &'a [u8])>>(fields: T) -> Head {
        let field = |(name, value): (&str, _)| Field::new(&[name.as_bytes(), value].concat(), name.len());
        Head(fields.into_iter().map(field).collect())
    }
}
