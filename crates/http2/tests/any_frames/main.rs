//! Random frames, most of them well formed. `QUORATE_SEEDS` says how many conversations to try.

mod script;

use fastrand::Rng;

fn step(random: &mut Rng, last: &mut u8) -> Vec<u8> {
    let noise = |random: &mut Rng, most| Vec::from_iter((0..random.usize(..most)).map(|_| random.u8(..)));
    let (open, number) =
        (last.saturating_sub(2 * random.u8(..4)) | 1, (1u32 << random.u8(..22)).to_be_bytes());
    let (kind, flags, stream, payload) = match random.u8(..12) * u8::from(*last > 0) {
        0..3 => {
            *last = (*last + 1) | 1;
            let value = noise(random, 100);
            let field =
                [&[0x7a, value.len() as u8 | u8::from(random.u8(..) < 8) << 7], &value[..], &[0xbe]].concat();
            (1, 4 | random.u8(..) & 0xc1, *last, field.repeat(random.usize(..3)))
        }
        3..7 => (0, random.u8(..) & 0xf7, open, noise(random, 250)),
        7 => (3, 0, open, number.into()),
        8 => (4, 0, 0, [&[0, random.u8(..7)], &number[..]].concat()),
        9 => (6, random.u8(..2), 0, b"farewell".into()),
        _ => (8, random.u8(..), open * random.u8(..2), number.into()),
    };
    let action = random.u8(if kind == 0 { 0x00..0x20 } else { 0x20..0x28 });
    let mut step = [&[kind, flags, stream, payload.len() as u8, action], &payload[..]].concat();
    if random.u8(..) < 8 {
        let place = random.usize(..step.len().min(12));
        step[place] ^= 1 << random.u8(..8);
    }
    step
}

#[test]
fn any_frames_are_survived_and_answered_within_the_windows() {
    for seed in 0..std::env::var("QUORATE_SEEDS").map_or(2000, |it| it.parse().unwrap()) {
        let (mut random, mut last) = (Rng::with_seed(seed), 0);
        script::check(&Vec::from_iter((0..100).flat_map(|_| step(&mut random, &mut last))));
    }
}
