//! Reading and writing protobuf fields one at a time.

use prost::encoding::{encode_varint, encoded_len_varint};
use prost_types::Timestamp;

use super::Irregular;

// The wire types that Datastore's messages use.
const VARINT: u64 = 0;
const SIXTY_FOUR_BITS: u64 = 1;
const DELIMITED: u64 = 2;

/// The seven bits of each byte of a variable-length integer that are part of the number.
const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;

/// The content of one field.
#[derive(Clone, Copy)]
pub enum Field<'a> {
    /// An integer, a boolean or an enumeration.
    Number(u64),
    /// A floating-point number.
    Double(f64),
    /// A string, a blob or a message.
    Bytes(&'a [u8]),
}

/// Takes a variable-length integer from the front of `rest`.
#[inline(always)]
pub fn take_varint(rest: &mut &[u8]) -> Option<u64> {
    let number;
    (number, *rest) = match **rest {
        [only @ ..0x80, ref after @ ..] => (u64::from(only), after),
        [low, high @ ..0x80, ref after @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, after),
        [] => return None,
        _ => long_varint(rest).and_then(|(number, length)| Some((number, rest.get(length..)?)))?,
    };
    Some(number)
}

/// Returns the number that `bytes` begin with, and how many of them it takes.
#[inline(never)]
fn long_varint(bytes: &[u8]) -> Option<(u64, usize)> {
    // Times and ids take seven or eight bytes. Those are read at once, and their groups of seven bits are then
    // moved together: in pairs, in fours, and all eight.
    if let Some(word) = bytes.first_chunk().map(|word| u64::from_le_bytes(*word))
        && let ends @ 1.. = !word & !LOW_BITS
    {
        let mut number = word & LOW_BITS & (ends ^ (ends - 1));
        number = number & 0x007f_007f_007f_007f | (number & 0x7f00_7f00_7f00_7f00) >> 1;
        number = number & 0x0000_3fff_0000_3fff | (number & 0x3fff_0000_3fff_0000) >> 2;
        number = number & 0x0000_0000_0fff_ffff | (number & 0x0fff_ffff_0000_0000) >> 4;
        return Some((number, ends.trailing_zeros() as usize / 8 + 1));
    }
    let mut number = 0;
    for (place, &byte) in bytes.iter().take(10).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            // The tenth byte has room for only one bit.
            return (place < 9 || byte < 2).then_some((number, place + 1));
        }
    }
    None
}

/// Takes a length, and then that many bytes, from the front of `rest`.
#[inline(always)]
pub fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(rest)?.try_into().ok()?;
    let bytes;
    (bytes, *rest) = rest.split_at_checked(length)?;
    Some(bytes)
}

/// Takes the next field of a message, with its number. Returns `None` at the message's end.
#[inline(always)]
pub fn take_field<'a>(rest: &mut &'a [u8]) -> Result<Option<(u32, Field<'a>)>, Irregular> {
    if rest.is_empty() {
        return Ok(None);
    }
    let key = take_varint(rest).and_then(|key| u32::try_from(key).ok()).ok_or(Irregular)?;
    let field = match u64::from(key & 7) {
        DELIMITED => Field::Bytes(take_bytes(rest).ok_or(Irregular)?),
        VARINT => Field::Number(take_varint(rest).ok_or(Irregular)?),
        SIXTY_FOUR_BITS => {
            let bits;
            (bits, *rest) = rest.split_first_chunk().ok_or(Irregular)?;
            Field::Double(f64::from_le_bytes(*bits))
        }
        _ => return Err(Irregular),
    };
    Ok(Some((key >> 3, field)))
}

/// Takes the next field of a message, if it is a string or a message with this number, which is below 16.
/// It is quicker than [`take_field`] where the order of the fields is known.
#[inline(always)]
pub fn take_delimited<'a>(rest: &mut &'a [u8], number: u32) -> Option<&'a [u8]> {
    *rest = rest.strip_prefix(&[(number << 3) as u8 | DELIMITED as u8])?;
    take_bytes(rest)
}

/// The fields of a message that has been validated. They end early at anything malformed.
#[inline]
pub fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, Field<'_>)> {
    std::iter::from_fn(move || take_field(&mut message).ok()?)
}

/// The contents of the strings or messages that have this number, among [`fields`].
#[inline]
pub fn delimited(mut message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        loop {
            match take_field(&mut message).ok()?? {
                (found, Field::Bytes(bytes)) if found == number => return Some(bytes),
                _ => {}
            }
        }
    })
}

/// Checks that the content of a string field is UTF-8, as protobuf demands.
#[inline]
pub fn utf8(bytes: &[u8]) -> Result<&[u8], Irregular> {
    // Most strings are short names in ASCII. Two words that overlap cover all bytes of one.
    let bits = match (bytes.first_chunk(), bytes.last_chunk(), bytes.len()) {
        (Some(first), Some(last), ..=8) => u32::from_le_bytes(*first) | u32::from_le_bytes(*last),
        _ => return long_utf8(bytes),
    };
    if bits & 0x8080_8080 == 0 { Ok(bytes) } else { long_utf8(bytes) }
}

#[inline(never)]
fn long_utf8(bytes: &[u8]) -> Result<&[u8], Irregular> {
    if bytes.is_ascii() { Ok(bytes) } else { string(bytes).map(str::as_bytes) }
}

/// The content of a string field.
pub fn string(bytes: &[u8]) -> Result<&str, Irregular> {
    str::from_utf8(bytes).map_err(|_| Irregular)
}

/// Reads a `google.protobuf.Timestamp`.
pub fn timestamp(mut message: &[u8]) -> Result<Timestamp, Irregular> {
    let mut time = Timestamp::default();
    while let Some(field) = take_field(&mut message)? {
        match field {
            (1, Field::Number(seconds)) => time.seconds = seconds as i64,
            (2, Field::Number(nanos)) => time.nanos = nanos as i32,
            _ => return Err(Irregular),
        }
    }
    Ok(time)
}

/// Appends a variable-length integer.
#[inline]
pub fn put_varint(out: &mut Vec<u8>, number: u64) {
    if number < 0x80 { out.push(number as u8) } else { put_long_varint(out, number) }
}

#[inline(never)]
fn put_long_varint(out: &mut Vec<u8>, number: u64) {
    let length = encoded_len_varint(number);
    if length > 8 {
        return encode_varint(number, out);
    }
    // This undoes what `long_varint` does, and then sets the high bit of each byte but the last.
    let mut word = number & 0x0000_0000_0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    word |= !LOW_BITS >> 8 >> (64 - 8 * length);
    out.extend_from_slice(&word.to_le_bytes()[..length]);
}

/// Appends two variable-length integers, which usually take one byte each.
#[inline]
fn put_pair(out: &mut Vec<u8>, first: u64, second: u64) {
    #[inline(never)]
    fn put_each(out: &mut Vec<u8>, first: u64, second: u64) {
        put_varint(out, first);
        put_varint(out, second);
    }
    if first | second < 0x80 {
        out.extend_from_slice(&[first as u8, second as u8])
    } else {
        put_each(out, first, second)
    }
}

/// Appends a field that holds an integer, a boolean or an enumeration.
#[inline]
pub fn put_number(out: &mut Vec<u8>, number: u32, value: u64) {
    put_pair(out, u64::from(number) << 3 | VARINT, value);
}

/// Appends a field that holds a floating-point number.
pub fn put_double(out: &mut Vec<u8>, number: u32, value: f64) {
    put_varint(out, u64::from(number) << 3 | SIXTY_FOUR_BITS);
    out.extend_from_slice(&value.to_le_bytes());
}

/// Appends what comes before the content of a string or a message of `length` bytes.
#[inline]
pub fn put_header(out: &mut Vec<u8>, number: u32, length: usize) {
    put_pair(out, u64::from(number) << 3 | DELIMITED, length as u64);
}

/// Appends a string or a message whose content is `parts` joined. An empty `out` grows to exactly its size.
pub fn put_bytes(out: &mut Vec<u8>, number: u32, parts: &[&[u8]]) {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    out.reserve(delimited_size(number, length));
    put_header(out, number, length);
    for part in parts {
        out.extend_from_slice(part);
    }
}

/// Appends a message whose fields `write` appends. They are moved afterwards only if their length takes
/// more or fewer bytes than `expected_length` does.
pub fn put_message<E>(
    out: &mut Vec<u8>,
    number: u32,
    expected_length: usize,
    write: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
) -> Result<(), E> {
    let header = out.len();
    put_header(out, number, expected_length);
    let start = out.len();
    write(out)?;
    if out.len() - start != expected_length {
        correct_header(out, number, header, start);
    }
    Ok(())
}

/// Replaces `out[header..start]` with the header of a message whose content is `out[start..]`.
fn correct_header(out: &mut Vec<u8>, number: u32, header: usize, start: usize) {
    let (end, mut correct) = (out.len(), [0; 16]);
    put_header(out, number, end - start);
    let correct = &mut correct[..out.len() - end];
    correct.copy_from_slice(&out[end..]);
    out.truncate(end);
    if correct.len() == start - header {
        out[header..start].copy_from_slice(correct);
    } else {
        out.splice(header..start, correct.iter().copied());
    }
}

/// Appends a field that holds a `google.protobuf.Timestamp`.
pub fn put_timestamp(out: &mut Vec<u8>, number: u32, time: Timestamp) {
    put_header(out, number, timestamp_size(time));
    if time.seconds != 0 {
        put_number(out, 1, time.seconds as u64);
    }
    if time.nanos != 0 {
        put_number(out, 2, i64::from(time.nanos) as u64);
    }
}

/// How many bytes the fields of a `google.protobuf.Timestamp` take.
pub fn timestamp_size(time: Timestamp) -> usize {
    let size = |number, value: i64| if value == 0 { 0 } else { number_size(number, value as u64) };
    size(1, time.seconds) + size(2, time.nanos.into())
}

/// How many bytes [`put_varint`] appends.
#[inline]
pub fn varint_size(number: u64) -> usize {
    if number < 0x80 { 1 } else { encoded_len_varint(number) }
}

/// How many bytes [`put_number`] appends.
#[inline]
pub fn number_size(number: u32, value: u64) -> usize {
    varint_size(u64::from(number) << 3) + varint_size(value)
}

/// How many bytes a string or a message of `length` bytes takes as a field.
#[inline]
pub fn delimited_size(number: u32, length: usize) -> usize {
    number_size(number, length as u64) + length
}

#[cfg(test)]
mod tests {
    use prost::encoding::decode_varint;

    use super::*;

    #[test]
    fn integers_are_read_and_written_as_prost_does() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..100_000 {
            let byte = |_| rng.choice([0, 1, 2, 0x7f, 0x80, 0x80, 0xff, 0xff, 0xa5, 0xd3, 0x99]).unwrap();
            let bytes = Vec::from_iter((0..13).map(byte));
            let bytes = &bytes[..rng.usize(..13)];
            let (mut ours, mut theirs) = (bytes, bytes);
            let read = take_varint(&mut ours).map(|number| (number, ours));
            assert_eq!(read, decode_varint(&mut theirs).ok().map(|number| (number, theirs)));

            let (number, mut ours, mut theirs) = (rng.u64(..) >> rng.u8(..64), Vec::new(), Vec::new());
            put_varint(&mut ours, number);
            encode_varint(number, &mut theirs);
            assert_eq!((varint_size(number), ours), (theirs.len(), theirs));
        }
    }

    #[test]
    fn a_byte_that_is_not_text_is_found_at_any_place() {
        for (length, place) in (0..20).flat_map(|length| (0..length).map(move |place| (length, place))) {
            let mut text = vec![b'a'; length];
            text[place] = 0x80;
            assert!(utf8(&text).is_err() && utf8("é".repeat(length).as_bytes()).is_ok());
        }
    }
}
