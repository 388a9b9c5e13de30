//! The parser's place among the tokens, and the limits that it has used up.

use prost::Message;

use crate::pb::gql_query_parameter::ParameterType;
use crate::token::{Token, split};
use crate::{Error, MAX_BOUND_BYTES, MAX_NESTING, pb};

/// These are names only in backquotes. Datastore reserves more words, which are not ambiguous in this grammar.
const KEYWORDS: [&str; 13] = [
    "SELECT", "DISTINCT", "FROM", "WHERE", "AND", "OR", "NOT", "ORDER", "LIMIT", "OFFSET", "NULL", "TRUE",
    "FALSE",
];

pub struct Input<'a> {
    gql: &'a pb::GqlQuery,
    partition: &'a pb::PartitionId,
    tokens: Vec<(usize, Token<'a>)>,
    next: usize,
    nesting: usize,
    bound_bytes: usize,
}

impl<'a> Input<'a> {
    pub fn new(gql: &'a pb::GqlQuery, partition: &'a pb::PartitionId) -> Result<Input<'a>, Error> {
        Ok(Input { gql, partition, tokens: split(&gql.query_string)?, next: 0, nesting: 0, bound_bytes: 0 })
    }

    /// The token that is so many after the next.
    pub fn peek(&self, ahead: usize) -> &Token<'a> {
        &self.tokens[(self.next + ahead).min(self.tokens.len() - 1)].1
    }

    pub fn advance(&mut self) {
        self.next += 1;
    }

    /// An error at the next token.
    pub fn error(&self, why: impl Into<String>) -> Error {
        Error::at(&self.gql.query_string, self.tokens[self.next].0, why)
    }

    pub fn expected(&self, what: &str) -> Error {
        self.error(format!("{what} should come here"))
    }

    /// Whether these keywords and signs come next.
    pub fn sees(&self, words: &[&str]) -> bool {
        words.iter().enumerate().all(|(ahead, word)| {
            matches!(self.peek(ahead), Token::Word(it) | Token::Sign(it) if it.eq_ignore_ascii_case(word))
        })
    }

    /// Steps over these keywords and signs, if they come next.
    pub fn takes(&mut self, words: &[&str]) -> bool {
        let sees = self.sees(words);
        self.next += if sees { words.len() } else { 0 };
        sees
    }

    pub fn expect(&mut self, word: &str) -> Result<(), Error> {
        if self.takes(&[word]) { Ok(()) } else { Err(self.expected(&format!("\"{word}\""))) }
    }

    /// One item or more, with the `separator` between them.
    pub fn list<T>(
        &mut self,
        separator: &str,
        mut item: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let mut items = vec![item(self)?];
        while self.takes(&[separator]) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// All of the grammar's recursion goes through here.
    pub fn in_parentheses<T>(
        &mut self,
        inner: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if self.nesting == MAX_NESTING {
            return Err(self.error(format!("parentheses may be nested only {MAX_NESTING} deep")));
        }
        self.expect("(")?;
        self.nesting += 1;
        let inner = inner(self)?;
        self.nesting -= 1;
        self.expect(")").map(|()| inner)
    }

    /// The parenthesised arguments of the function of this name, if a call of it comes next.
    pub fn call<T>(
        &mut self,
        function: &str,
        arguments: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        if !self.sees(&[function, "("]) {
            return Ok(None);
        }
        self.advance();
        self.in_parentheses(arguments).map(Some)
    }

    /// Whether a name comes next, which is no function's.
    pub fn sees_name(&self) -> bool {
        match self.peek(0) {
            Token::Word(_) => {
                !KEYWORDS.iter().any(|it| self.sees(&[it])) && *self.peek(1) != Token::Sign("(")
            }
            token => matches!(token, Token::Quoted(name) if !name.is_empty()),
        }
    }

    pub fn name(&mut self) -> Result<String, Error> {
        let name = match self.peek(0) {
            Token::Word(name) if self.sees_name() => name.to_string(),
            Token::Quoted(name) if self.sees_name() => name.clone(),
            _ => return Err(self.error("a name should come here. One that is a keyword needs backquotes")),
        };
        self.advance();
        Ok(name)
    }

    /// Fails if the query may have no literal, which is what comes next.
    pub fn check_literal(&self) -> Result<(), Error> {
        match self.gql.allow_literals {
            true => Ok(()),
            false => Err(self.error("literals are not allowed. Bind the value, or set allow_literals")),
        }
    }

    /// What is bound to the site that comes next, if one does. The caller steps over it.
    pub fn binding(&mut self) -> Result<Option<&'a ParameterType>, Error> {
        let &Token::Binding(site) = self.peek(0) else { return Ok(None) };
        let parameter = match site.parse::<usize>() {
            Ok(number) => self.gql.positional_bindings.get(number.wrapping_sub(1)),
            Err(_) => self.gql.named_bindings.get(site),
        };
        self.count_copy(parameter.map_or(0, Message::encoded_len))?;
        let bound = parameter.and_then(|it| it.parameter_type.as_ref());
        bound.map(Some).ok_or_else(|| self.error("nothing is bound to this name or number"))
    }

    /// The partition of a key that names no other.
    pub fn partition(&mut self) -> Result<pb::PartitionId, Error> {
        self.count_copy(self.partition.encoded_len()).map(|()| self.partition.clone())
    }

    /// A few bytes of text can ask for a copy of megabytes, so all that is copied from outside the text is counted first.
    fn count_copy(&mut self, bytes: usize) -> Result<(), Error> {
        self.bound_bytes += bytes;
        if self.bound_bytes > MAX_BOUND_BYTES {
            let most = MAX_BOUND_BYTES >> 10;
            return Err(
                self.error(format!("the bound values and the keys' partitions have more than {most} KiB"))
            );
        }
        Ok(())
    }

    /// Fails unless the text has ended, and has used every numbered binding.
    pub fn finish(&self) -> Result<(), Error> {
        if *self.peek(0) != Token::End {
            return Err(self.expected("the next clause, or the end,"));
        }
        let mut is_used = vec![false; self.gql.positional_bindings.len()];
        for (_, token) in &self.tokens {
            if let Token::Binding(site) = token
                && let Ok(number) = site.parse::<usize>()
            {
                is_used[number - 1] = true;
            }
        }
        let unused = is_used.iter().position(|is_used| !is_used);
        unused.map_or(Ok(()), |place| Err(self.error(format!("@{} is bound, but never used", place + 1))))
    }
}
