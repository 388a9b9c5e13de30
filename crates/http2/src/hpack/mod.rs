//! The compression of heads (RFC 7541). Requests may use all of it. Answers use neither the dynamic table nor Huffman's code.

mod huffman;

use std::collections::VecDeque;

use smallvec::SmallVec;

use crate::head::Field;

/// The size of the dynamic table, which we never change.
const TABLE_BYTES: usize = 4096;
/// Tells the client that its table may be empty.
pub const NO_TABLE: u8 = 0x20;
const STATUS_200: u8 = 0x88;

static STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""),
    (":method", "GET"),
    (":method", "POST"),
    (":path", "/"),
    (":path", "/index.html"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "200"),
    (":status", "204"),
    (":status", "206"),
    (":status", "304"),
    (":status", "400"),
    (":status", "404"),
    (":status", "500"),
    ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"),
    ("accept-language", ""),
    ("accept-ranges", ""),
    ("accept", ""),
    ("access-control-allow-origin", ""),
    ("age", ""),
    ("allow", ""),
    ("authorization", ""),
    ("cache-control", ""),
    ("content-disposition", ""),
    ("content-encoding", ""),
    ("content-language", ""),
    ("content-length", ""),
    ("content-location", ""),
    ("content-range", ""),
    ("content-type", ""),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("expect", ""),
    ("expires", ""),
    ("from", ""),
    ("host", ""),
    ("if-match", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("if-range", ""),
    ("if-unmodified-since", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("max-forwards", ""),
    ("proxy-authenticate", ""),
    ("proxy-authorization", ""),
    ("range", ""),
    ("referer", ""),
    ("refresh", ""),
    ("retry-after", ""),
    ("server", ""),
    ("set-cookie", ""),
    ("strict-transport-security", ""),
    ("transfer-encoding", ""),
    ("user-agent", ""),
    ("vary", ""),
    ("via", ""),
    ("www-authenticate", ""),
];

/// The dynamic table of a connection's requests.
pub struct Decoder {
    /// The newest comes first.
    table: VecDeque<Field>,
    size: usize,
    most: usize,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder { table: VecDeque::new(), size: 0, most: TABLE_BYTES }
    }
}

impl Decoder {
    /// Gives each field of a block to `take`. After `None`, no later block can be decoded.
    pub fn decode(&mut self, mut block: &[u8], mut take: impl FnMut(Field)) -> Option<()> {
        let mut has_fields = false;
        while let Some(first) = block.first() {
            has_fields |= first >> 5 != 1;
            match first {
                0x80.. => take(self.entry(integer(&mut block, 7)?)?),
                0x40.. => {
                    let field = self.literal(&mut block, 6)?;
                    self.size += field.size();
                    self.table.push_front(field.clone());
                    take(field);
                }
                0x20.. => {
                    self.most = integer(&mut block, 5).filter(|&most| most <= TABLE_BYTES && !has_fields)?
                }
                _ => take(self.literal(&mut block, 4)?),
            }
            while self.size > self.most {
                self.size -= self.table.pop_back()?.size();
            }
        }
        Some(())
    }

    fn entry(&self, index: usize) -> Option<Field> {
        match STATIC_TABLE.get(index.checked_sub(1)?) {
            Some(field) => Some(Field::Static(field)),
            None => self.table.get(index - 1 - STATIC_TABLE.len()).cloned(),
        }
    }

    fn literal(&self, block: &mut &[u8], bits: u32) -> Option<Field> {
        let mut text = SmallVec::new();
        match integer(block, bits)? {
            0 => string(block, &mut text)?,
            index => text.extend_from_slice(self.entry(index)?.parts().0),
        }
        let name_bytes = text.len();
        string(block, &mut text).map(|()| Field::new(&text, name_bytes))
    }
}

/// Takes a number that begins in the lowest `bits` of the first byte.
fn integer(block: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn string(block: &mut &[u8], text: &mut SmallVec<[u8; 128]>) -> Option<()> {
    let (is_coded, length) = (*block.first()? >= 0x80, integer(block, 7)?);
    let bytes = block.split_off(..length)?;
    if is_coded {
        return huffman::decode(bytes, text);
    }
    text.extend_from_slice(bytes);
    Some(())
}

/// Adds a field to the head of an answer. Its name must be in lower case, and `:status` must come first.
pub fn put_field(head: &mut Vec<u8>, name: &str, value: &[u8]) {
    if (name, value) == (":status", b"200") {
        return head.push(STATUS_200);
    }
    head.push(0);
    for text in [name.as_bytes(), value] {
        head.push(text.len().min(0x7f) as u8);
        let mut rest = text.len().checked_sub(0x7f);
        while let Some(left) = rest {
            rest = (left >= 0x80).then_some(left >> 7);
            head.push(left as u8 & 0x7f | u8::from(rest.is_some()) << 7);
        }
        head.extend_from_slice(text);
    }
}
