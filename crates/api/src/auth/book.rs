//! The list of all tokens, of which every node has a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_call::token::{Grant, Hash};
use serde::{Deserialize, Serialize};

/// How much of its name a revoked token keeps.
const REVOKED_NAME_BYTES: usize = 32;

/// What the cluster knows of one token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    pub hash: Hash,
    pub name: String,
    #[serde(with = "super::stored_grant")]
    pub grant: Arc<Grant>,
    /// The token that this one was made with. One from a configuration file has none.
    pub made_by: Option<Hash>,
    pub revoked: bool,
    /// The tokens that asked to revoke this one at a node that could not reach a majority. Such a node
    /// cannot know whether they are still good, so a request counts only while its author is not revoked.
    pub suspended_by: BTreeSet<Hash>,
}

impl Token {
    /// A token that is neither revoked nor suspended.
    pub fn new(hash: Hash, name: &str, grant: Grant, made_by: Option<Hash>) -> Token {
        let (name, grant) = (name.into(), grant.into());
        Token { hash, name, grant, made_by, revoked: false, suspended_by: BTreeSet::new() }
    }

    /// The small record that is kept for ever, so that no old copy of the book can bring the token back.
    pub fn to_revoked(&self) -> Token {
        let name = &self.name[..self.name.floor_char_boundary(REVOKED_NAME_BYTES)];
        let nothing = Grant { access: self.grant.access, projects: Some(Vec::new()), ..Grant::EVERYTHING };
        Token { revoked: true, ..Token::new(self.hash, name, nothing, self.made_by) }
    }
}

/// Nothing is ever taken out of a book, so books can be merged in any order, and need no consensus.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Book(BTreeMap<Hash, Token>);

impl Book {
    /// Adds what `tokens` know, and returns whether any of that was new.
    pub fn merge(&mut self, tokens: Vec<Token>) -> bool {
        let mut changed = false;
        for token in tokens {
            match self.0.get_mut(&token.hash) {
                Some(known) if known.revoked => {}
                Some(known) if !token.revoked => {
                    token.suspended_by.into_iter().for_each(|by| changed |= known.suspended_by.insert(by))
                }
                _ => {
                    self.0.insert(token.hash, token);
                    changed = true;
                }
            }
        }
        changed
    }

    /// Whether merging the record would change this book.
    pub fn lacks(&self, token: &Token) -> bool {
        self.get(token.hash).is_none_or(|known| {
            !known.revoked && (token.revoked || !token.suspended_by.is_subset(&known.suspended_by))
        })
    }

    /// The records that would change a book that holds `theirs`.
    pub fn news_for(&self, theirs: &[Token]) -> Vec<Token> {
        let theirs = Book(theirs.iter().map(|token| (token.hash, token.clone())).collect());
        self.tokens().filter(|ours| theirs.lacks(ours)).cloned().collect()
    }

    /// The record of a token, also if it is revoked.
    pub fn get(&self, hash: Hash) -> Option<&Token> {
        self.0.get(&hash)
    }

    /// All records, in the order of their hashes.
    pub fn tokens(&self) -> impl ExactSizeIterator<Item = &Token> {
        self.0.values()
    }

    /// Whether no token has ever been recorded, as on an empty disk.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a token that is not revoked has asked for this one's revocation.
    pub fn is_suspended(&self, token: &Token) -> bool {
        token.suspended_by.iter().any(|&by| self.get(by).is_none_or(|author| !author.revoked))
    }

    /// What the token may do, unless it is unknown, revoked or suspended.
    pub fn grant(&self, hash: Hash) -> Option<&Arc<Grant>> {
        self.get(hash).filter(|token| !token.revoked && !self.is_suspended(token)).map(|token| &token.grant)
    }

    /// A hash that is the same for books that allow the same.
    pub fn digest(&self) -> Hash {
        let states: Vec<_> =
            self.tokens().map(|token| (token.hash, token.revoked, &token.suspended_by)).collect();
        Hash::of(&postcard::to_stdvec(&states).expect("a vector grows"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn token() -> Token {
        Token::new(Hash::draw().1, "a", Grant::EVERYTHING, None)
    }

    #[test]
    fn a_revocation_wins_whichever_is_heard_first() {
        let live = token();
        let (mut first, mut second) = (Book::default(), Book::default());
        assert!(first.merge(vec![live.clone()]) && second.merge(vec![live.to_revoked()]));
        assert!(first.grant(live.hash).is_some());
        assert_ne!(first.digest(), second.digest());

        assert!(first.merge(vec![live.to_revoked()]) && !second.merge(vec![live.clone()]));
        assert_eq!((first.grant(live.hash), second.grant(live.hash)), (None, None));
        assert_eq!(first.digest(), second.digest());
    }

    #[test]
    fn a_suspension_ends_when_its_author_turns_out_to_be_revoked() {
        let (victim, intruder, mut book) = (token(), token(), Book::default());
        book.merge(vec![victim.clone(), intruder.clone()]);
        assert!(book.merge(vec![Token { suspended_by: [intruder.hash].into(), ..victim.clone() }]));
        assert!(!book.merge(vec![victim.clone()]) && book.grant(victim.hash).is_none());
        book.merge(vec![intruder.to_revoked()]);
        assert!(book.grant(victim.hash).is_some());
    }
}
