//! Names that clients have chosen, as an operator may be shown them.

const MAX_LETTERS: usize = 240;

/// Whether a terminal would obey the character, or reorder a line for it, instead of showing it.
pub fn is_control(letter: char) -> bool {
    letter.is_control()
        || matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// The beginning of a name, on one line, with escapes for its control characters. A second pass changes nothing.
pub fn shown(name: &str) -> String {
    let escaped = name.chars().flat_map(|letter| {
        let escape = is_control(letter).then(|| letter.escape_default());
        escape.into_iter().flatten().chain((!is_control(letter)).then_some(letter))
    });
    escaped.take(MAX_LETTERS).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_can_forge_no_line_column_or_colour_and_stays_short() {
        assert_eq!(shown("é\n\t\x1b[31m\u{202e}"), r"é\n\t\u{1b}[31m\u{202e}");
        let long = shown(&"\x07".repeat(1000));
        assert_eq!((long.len(), shown(&long)), (MAX_LETTERS, long));
    }
}
