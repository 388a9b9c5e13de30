//! HPACK's Huffman code (RFC 7541, appendix B). It is canonical, so the lengths of its words define it.

use smallvec::SmallVec;

/// The number of bits for each byte, and last for the end of the text.
const LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28,
    28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6,
    6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7,
    8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7,
    15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24,
    23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23,
    23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26,
    26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20,
    21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27,
    27, 27, 26, 30,
];
const MAX_LENGTH: usize = 30;

/// The symbols in the order of their words, and how many words have each length.
static CODE: ([u16; 257], [u32; MAX_LENGTH + 1]) = {
    let (mut symbols, mut counts, mut placed, mut step) = ([0; _], [0; _], 0, 0);
    while placed < LENGTHS.len() {
        let (length, symbol) = (step / LENGTHS.len(), step % LENGTHS.len());
        if LENGTHS[symbol] as usize == length {
            symbols[placed] = symbol as u16;
            counts[length] += 1;
            placed += 1;
        }
        step += 1;
    }
    (symbols, counts)
};

/// Appends the text that these bytes encode, unless they are malformed.
pub fn decode(mut bytes: &[u8], text: &mut SmallVec<[u8; 128]>) -> Option<()> {
    // The bits that have not been decoded are the highest of `bits`.
    let ((symbols, counts), mut bits, mut count) = (&CODE, 0u64, 0);
    loop {
        while count <= 56
            && let Some(&byte) = bytes.split_off_first()
        {
            (bits, count) = (bits | u64::from(byte) << (56 - count), count + 8);
        }
        // The first word of each length, and its place among all words.
        let (mut length, mut first, mut place) = (5, 0, 0);
        while (bits >> (64 - length)) as u32 >= first + counts[length] {
            (first, place, length) = ((first + counts[length]) << 1, place + counts[length], length + 1);
        }
        if length > count {
            return (count < 8 && bits.leading_ones() as usize == count).then_some(());
        }
        text.push(symbols[(place + (bits >> (64 - length)) as u32 - first) as usize].try_into().ok()?);
        (bits, count) = (bits << length, count - length);
    }
}
