//! A sum of doubles that is rounded only once, and so is the same in whatever order they are added.
//!
//! Every finite double is a whole multiple of 2^-1074, so the sum is kept as one long integer in that unit.

/// The place of the bit that stands for 1.
const ONE: usize = 1074;
const DIGIT_BITS: usize = 32;
/// Enough for the largest double, times far more values than a read can add.
const DIGITS: usize = 70;

/// An exact sum.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct ExactSum {
    /// Lowest first. They have room for carries, which are passed on only at the end.
    digits: Vec<i128>,
    /// The sum of the infinities and NaNs, which does not depend on their order either.
    not_finite: f64,
}

impl Default for ExactSum {
    fn default() -> ExactSum {
        ExactSum { digits: vec![0; DIGITS], not_finite: 0.0 }
    }
}

impl ExactSum {
    /// Adds a double.
    pub fn add(&mut self, number: f64) {
        if !number.is_finite() {
            self.not_finite += number;
            return;
        }
        let (exponent, fraction) = (number.abs().to_bits() >> 52, number.to_bits() & ((1 << 52) - 1));
        let significand = i128::from(if exponent == 0 { fraction } else { fraction | 1 << 52 });
        self.add_at(if number < 0.0 { -significand } else { significand }, exponent.max(1) as usize - 1);
    }

    /// Adds an integer.
    pub fn add_integer(&mut self, number: i128) {
        self.add_at(number >> 64, ONE + 64);
        self.add_at(i128::from(number as u64), ONE);
    }

    /// Adds another sum.
    pub fn add_sum(&mut self, other: &ExactSum) {
        self.digits.iter_mut().zip(&other.digits).for_each(|(digit, theirs)| *digit += theirs);
        self.not_finite += other.not_finite;
    }

    fn add_at(&mut self, number: i128, bit: usize) {
        self.digits[bit / DIGIT_BITS] += number << (bit % DIGIT_BITS);
    }

    /// The nearest double, with ties going to the even one.
    pub fn rounded(mut self) -> f64 {
        if !self.not_finite.is_finite() {
            // NaNs differ in their bits, and which one a sum keeps does depend on the order.
            return if self.not_finite.is_nan() { f64::NAN } else { self.not_finite };
        }
        self.carry();
        let is_negative = self.digits[DIGITS - 1] < 0;
        if is_negative {
            self.digits.iter_mut().for_each(|digit| *digit = -*digit);
            self.carry();
        }
        let Some(highest) = self.digits.iter().rposition(|&digit| digit != 0) else { return 0.0 };
        let (lower, leading) = self.digits[..=highest].split_at(highest.saturating_sub(3));
        let leading = leading.iter().rfold(0, |bits: u128, &digit| bits << DIGIT_BITS | digit as u128);
        // The lower digits can only break a tie, which one bit far below the last that is kept does too.
        let rounded = (leading | u128::from(lower.iter().any(|&digit| digit != 0))) as f64;
        let exponent = (lower.len() * DIGIT_BITS) as i64 - ONE as i64;
        let magnitude = rounded * power_of_two(exponent / 2) * power_of_two(exponent - exponent / 2);
        if is_negative { -magnitude } else { magnitude }
    }

    /// Brings every digit but the highest between 0 and 2^32.
    fn carry(&mut self) {
        for place in 0..DIGITS - 1 {
            self.digits[place + 1] += self.digits[place] >> DIGIT_BITS;
            self.digits[place] &= (1 << DIGIT_BITS) - 1;
        }
    }
}

/// For an exponent from -1022 to 1023.
fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The processor rounds a sum of two correctly.
    #[test]
    fn any_two_doubles_add_up_as_the_processor_adds_them() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..200_000 {
            let first = rng.u64(..) & u64::MAX << rng.u8(..53);
            // Mostly close in size, since only then does the smaller count.
            let second = first ^ rng.u64(..) >> rng.u8(..64) ^ rng.u64(..2) << 63;
            let [first, second, noise] = [first, second, rng.u64(..0x7ff << 52)].map(f64::from_bits);
            let mut sum = ExactSum::default();
            [noise, first, second, -noise].into_iter().for_each(|number| sum.add(number));
            let (sum, expected) = (sum.rounded(), first + second);
            assert!(
                sum == expected || (sum.is_nan() && expected.is_nan()),
                "{first:e} + {second:e} is not {sum:e}"
            );
        }
    }
}
