//! Finds the numbers that the library would round to an integer, since it passes them through a double.

/// Valid JSON with each such number in quotes, if it has any.
pub fn quote_rounded(json: &[u8]) -> Option<Vec<u8>> {
    let (mut quoted, mut copied, mut at, mut is_in_string) = (Vec::new(), 0, 0, false);
    while let Some(byte) = json.get(at) {
        let mut length = 1;
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => length = 2,
            b'-' | b'0'..=b'9' if !is_in_string => {
                length = json[at..].iter().take_while(|it| b"0123456789+-.eE".contains(it)).count();
                let number = &json[at..at + length];
                if str::from_utf8(number).is_ok_and(is_rounded) {
                    quoted.extend([&json[copied..at], b"\"", number, b"\""].concat());
                    copied = at + length;
                }
            }
            _ => {}
        }
        at += length;
    }
    (copied > 0).then(|| [&quoted, &json[copied..]].concat())
}

/// Whether the nearest double is an integer of about 64 bits, and is not the number itself.
fn is_rounded(number: &str) -> bool {
    let digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    number.parse::<i64>().is_err()
        && number.parse::<f64>().is_ok_and(|double| {
            double.fract() == 0.0
                && double.abs() < 1e20
                && digits(number) != digits(&(double as i64).to_string())
        })
}
