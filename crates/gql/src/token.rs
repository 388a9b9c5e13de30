//! Splits a text into words, literals and signs.

use crate::Error;

/// A longer sign comes before the one that it begins with.
const SIGNS: [&str; 12] = ["<=", ">=", "!=", "<", ">", "=", "(", ")", ",", ".", "*", "+"];

#[derive(Clone, Debug, PartialEq)]
pub enum Token<'a> {
    /// A keyword or a name.
    Word(&'a str),
    /// A name in backquotes.
    Quoted(String),
    String(String),
    Integer(i64),
    Double(f64),
    /// The name or the number after `@`.
    Binding(&'a str),
    Sign(&'static str),
    End,
}

/// Each token, with the byte at which it begins. The last is [`Token::End`].
pub fn split(text: &str) -> Result<Vec<(usize, Token<'_>)>, Error> {
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start_matches('\u{feff}'));
    loop {
        rest = rest.trim_start();
        let place = text.len() - rest.len();
        let Some(first) = rest.chars().next() else {
            tokens.push((place, Token::End));
            return Ok(tokens);
        };
        tokens.push((place, take(first, &mut rest).map_err(|why| Error::at(text, place, why))?));
    }
}

fn take<'a>(first: char, rest: &mut &'a str) -> Result<Token<'a>, String> {
    let unsigned = rest.strip_prefix(['+', '-']).unwrap_or(rest);
    if unsigned.strip_prefix('.').unwrap_or(unsigned).starts_with(|it: char| it.is_ascii_digit()) {
        return number(rest);
    }
    match first {
        '\'' | '"' => quoted(first, rest).map(Token::String),
        '`' => quoted(first, rest).map(Token::Quoted),
        '@' => {
            *rest = &rest[1..];
            Ok(Token::Binding(word(rest)))
        }
        _ if is_in_word(first) => Ok(Token::Word(word(rest))),
        _ => {
            let sign = SIGNS.into_iter().find(|sign| rest.starts_with(sign));
            let sign = sign.ok_or_else(|| {
                format!("{first:?} means nothing here. A name that has such a character needs backquotes")
            })?;
            *rest = &rest[sign.len()..];
            Ok(Token::Sign(sign))
        }
    }
}

fn is_in_word(it: char) -> bool {
    let is_space = it.is_whitespace() || matches!(it, '\u{180e}' | '\u{200b}' | '\u{2060}' | '\u{feff}');
    it.is_ascii_alphanumeric() || matches!(it, '_' | '$') || !(it.is_ascii() || is_space)
}

fn word<'a>(rest: &mut &'a str) -> &'a str {
    let word;
    (word, *rest) = rest.split_at(rest.find(|it| !is_in_word(it)).unwrap_or(rest.len()));
    word
}

fn number<'a>(rest: &mut &'a str) -> Result<Token<'a>, String> {
    let mut before = 'e';
    let ends = |it: char| {
        let is_sign = matches!((std::mem::replace(&mut before, it), it), ('e' | 'E', '+' | '-'));
        !(is_sign || it == '.' || is_in_word(it))
    };
    let number;
    (number, *rest) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
    let token = match number.contains(['.', 'e', 'E']) {
        true => number.parse().ok().filter(|it: &f64| it.is_finite()).map(Token::Double),
        false => number.parse().ok().map(Token::Integer),
    };
    token.ok_or_else(|| "this is neither an integer nor a double of 64 bits".into())
}

fn quoted(quote: char, rest: &mut &str) -> Result<String, String> {
    let (mut content, mut chars) = (String::new(), rest[1..].chars());
    loop {
        match chars.next() {
            None | Some('\n') => return Err(format!("this {quote} is not closed on its line")),
            Some(it) if it == quote && !chars.as_str().starts_with(quote) => {
                *rest = chars.as_str();
                return Ok(content);
            }
            Some(it) if it == quote => content.extend(chars.next()),
            Some('\\') => match chars.next() {
                Some(it @ ('\\' | '\'' | '"' | '`')) => content.push(it),
                Some(it @ ('%' | '_')) => content.extend(['\\', it]),
                Some('0') => content.push('\0'),
                Some('b') => content.push('\x08'),
                Some('n') => content.push('\n'),
                Some('r') => content.push('\r'),
                Some('t') => content.push('\t'),
                Some('Z') => content.push('\x1a'),
                _ => return Err("it has an unknown escape. Write a backslash as \\\\".into()),
            },
            Some(it) => content.push(it),
        }
    }
}
