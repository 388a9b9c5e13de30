//! Compression for what crosses the WAN in bulk, or stays for weeks: pages, and the blocks of a backup.

use std::cell::RefCell;

use zstd_safe::{CCtx, DCtx};

/// Higher levels save a tenth more of mail, for several times the CPU.
const LEVEL: i32 = 3;

thread_local! {
    // Setting a context up costs more than a small group's page does.
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// One frame, which says how long `plain` is.
pub fn compress(plain: &[u8]) -> Vec<u8> {
    let mut packed = vec![0; zstd_safe::compress_bound(plain.len())];
    let length = COMPRESSOR.with_borrow_mut(|it| it.compress(&mut packed[..], plain, LEVEL));
    packed.truncate(length.expect("the buffer has room for the worst case"));
    packed.shrink_to_fit();
    packed
}

/// Whether the bytes begin as those of [`compress`] do.
pub fn is_frame(packed: &[u8]) -> bool {
    packed.starts_with(&zstd_safe::MAGICNUMBER.to_le_bytes())
}

/// What was compressed, unless the frame is garbage or stands for more than `most` bytes.
pub fn decompress(packed: &[u8], most: usize) -> Option<Vec<u8>> {
    let length = zstd_safe::get_frame_content_size(packed).ok()??;
    let mut plain = vec![0; usize::try_from(length).ok().filter(|&length| length <= most)?];
    let filled = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&mut plain[..], packed)).ok()?;
    (filled == plain.len()).then_some(plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_that_is_cut_short_or_too_long_gives_nothing() {
        for plain in [Vec::new(), b"a message ".repeat(1000)] {
            let packed = compress(&plain);
            assert!(is_frame(&packed) && packed.len() < 100);
            assert_eq!(decompress(&packed, plain.len()), Some(plain.clone()));
            assert!((0..packed.len()).all(|end| decompress(&packed[..end], plain.len()).is_none()));
            assert!(plain.is_empty() || decompress(&packed, plain.len() - 1).is_none());
        }
    }
}
