//! Other encodings of a protobuf message: some that mean the same, some that do not, and some that are malformed.

use fastrand::Rng;
use prost::encoding::{decode_varint, encode_varint};

/// A field's number and wire type, and its content.
type Field = (u64, Content);

#[derive(Clone)]
enum Content {
    Varint(u64),
    Fixed(Vec<u8>),
    Bytes(Vec<u8>),
    /// Delimited bytes that happen to be a message.
    Message(Vec<Field>),
}

fn parse(mut rest: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !rest.is_empty() {
        // Datastore's fields have low numbers, which tells its messages from most text.
        let key = decode_varint(&mut rest).ok().filter(|key| (8..160).contains(key))?;
        let content = match key & 7 {
            0 => Content::Varint(decode_varint(&mut rest).ok()?),
            1 => Content::Fixed(rest.split_off(..8)?.to_vec()),
            2 => {
                let length = decode_varint(&mut rest).ok()? as usize;
                let bytes = rest.split_off(..length)?;
                let is_text = key >> 3 >= 17 || bytes.iter().all(|byte| *byte >= b'-');
                parse(bytes).filter(|_| !is_text).map_or(Content::Bytes(bytes.to_vec()), Content::Message)
            }
            _ => return None,
        };
        fields.push((key, content));
    }
    Some(fields)
}

fn count(fields: &[Field]) -> usize {
    let inner =
        fields.iter().map(|field| if let (_, Content::Message(inner)) = field { count(inner) } else { 0 });
    1 + inner.sum::<usize>()
}

/// Encodes the fields, and changes each message among them with a chance of one in `rarity`.
fn encode(rng: &mut Rng, mut fields: Vec<Field>, rarity: usize) -> Vec<u8> {
    let is_changed = rng.usize(..rarity) == 0;
    if is_changed && !fields.is_empty() {
        change(rng, &mut fields);
    }
    let is_padded = is_changed && rng.u8(..8) == 0;
    let mut out = Vec::new();
    let put = |out: &mut Vec<u8>, number| {
        encode_varint(number, out);
        if is_padded {
            *out.last_mut().unwrap() |= 0x80;
            out.push(0);
        }
    };
    for (key, content) in fields {
        put(&mut out, key);
        let bytes = match content {
            Content::Varint(number) => {
                put(&mut out, number);
                continue;
            }
            Content::Fixed(bytes) => {
                out.extend(bytes);
                continue;
            }
            Content::Bytes(bytes) => bytes,
            Content::Message(inner) => encode(rng, inner, rarity),
        };
        put(&mut out, bytes.len() as u64);
        out.extend(bytes);
    }
    out
}

fn change(rng: &mut Rng, fields: &mut Vec<Field>) {
    let (place, anywhere) = (rng.usize(..fields.len()), rng.usize(..=fields.len()));
    let numbers = [0, 1, 2, 3, 18, 999_999_999, 1 << 32, 1 << 63, u64::MAX];
    let texts: [&[u8]; 8] =
        [b"", b"__x__", b"__key__", b"other", b"a.b", b"\xff", "é".as_bytes(), &[b'x'; 1501]];
    let (number, text) = (rng.choice(numbers).unwrap(), rng.choice(texts).unwrap().to_vec());
    let (key, content) = &mut fields[place];
    match (rng.u8(..12), content) {
        (0..3, _) => rng.shuffle(fields),
        (3 | 4, _) => drop(fields.remove(place)),
        (5, _) => fields.insert(anywhere, fields[place].clone()),
        (6, _) => {
            let strangers =
                [(0, Content::Varint(number)), (2, Content::Bytes(text)), (5, Content::Fixed(vec![0; 4]))];
            let (wire_type, content) = rng.choice(strangers).unwrap();
            fields.insert(anywhere, (rng.u64(..22) << 3 | wire_type, content));
        }
        (7, _) => *key = rng.u64(1..20) << 3 | *key & 7,
        // Protobuf merges the two halves of a message that appears twice.
        (8 | 9, Content::Message(inner)) => {
            let second = (*key, Content::Message(inner.split_off(rng.usize(..=inner.len()))));
            fields.insert(place + 1, second);
        }
        (_, Content::Varint(old)) => *old = number,
        (_, Content::Fixed(old)) => {
            *old = rng.choice([-0.0, 181.0, f64::NAN]).unwrap().to_le_bytes().to_vec()
        }
        (_, other) => *other = Content::Bytes(text),
    }
}

/// Makes about one change to an encoded message, at any depth.
pub fn scramble(rng: &mut Rng, message: &[u8]) -> Vec<u8> {
    let mut bytes = message.to_vec();
    match (rng.u8(..10), parse(message)) {
        (0, _) if !bytes.is_empty() => bytes[rng.usize(..message.len())] ^= 1 << rng.u8(..8),
        (1, _) => bytes.truncate(rng.usize(..=message.len())),
        (_, Some(fields)) => {
            let rarity = count(&fields).div_ceil(2);
            bytes = encode(rng, fields, rarity);
        }
        _ => {}
    }
    bytes
}
