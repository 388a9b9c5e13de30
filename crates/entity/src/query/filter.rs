//! A query's filter, multiplied out into clauses: an OR of ANDs.

use smallvec::{SmallVec, smallvec};

use super::request::{Comparison, Filter};
use super::{Clause, Condition, KEY_PROPERTY, Test};
use crate::error::{refuse, require};
use crate::key::check_name;
use crate::message::{Content, Key, Partition, Value, array_items};
use crate::pb::composite_filter::Operator as Junction;
use crate::pb::property_filter::Operator;
use crate::short_bytes::ShortBytes;
use crate::{Invalid, layout, ordered};

const MAX_CLAUSES: usize = 30;
const MAX_CONDITIONS: usize = 100;
const MAX_NOT_IN: usize = 10;
/// Each clause has its own copy of a name and a value, so this counts what they multiply out to.
const MAX_FILTER_BYTES: usize = 2 << 20;

/// One comparison. `test` is `None` for an ancestor.
#[derive(Clone, Copy)]
struct Term<'a> {
    property: &'a str,
    test: Option<Test>,
    value: Content<'a>,
}

/// An entity passes a filter if it satisfies all the terms of one of these lists.
type Alternatives<'a> = SmallVec<[Vec<Term<'a>>; 1]>;

/// Returns the ancestor, which all clauses must share, and the clauses. A global query has a `namespace`, and without an
/// ancestor filter its ancestor is that namespace with an empty path.
pub(super) fn clauses<'a>(
    filter: Option<&'a Filter>,
    namespace: Option<Partition<'a>>,
) -> Result<(Key<'a>, Vec<Clause>), Invalid> {
    let alternatives = filter.map_or(Ok(smallvec![Vec::new()]), multiply_out)?;
    let ancestor = match ancestor(&alternatives)? {
        Some(ancestor) => ancestor,
        None => Key { partition: Some(namespace.ok_or_else(not_in_one_group)?), ..Key::default() },
    };
    let (mut clauses, mut bytes) = (Vec::with_capacity(alternatives.len()), 0);
    for terms in &alternatives {
        let mut clause = Clause::with_capacity(terms.len());
        for term in terms {
            if let Some(test) = term.test {
                let value = term.operand(&ancestor, namespace.is_some())?;
                bytes += term.property.len() + value.len();
                require!(
                    bytes <= MAX_FILTER_BYTES,
                    "the names and values in a query's filters multiply out to more than {} MiB: use fewer or shorter ones",
                    MAX_FILTER_BYTES >> 20
                );
                clause.push(Condition { property: term.property.into(), test, value });
            }
        }
        // Some clients list their filters in a different order each time, and cursors must not mind.
        clause.sort_unstable();
        clause.dedup();
        clause.shrink_to_fit();
        clauses.push(clause);
    }
    clauses.sort_unstable();
    clauses.dedup();
    Ok((ancestor, clauses))
}

fn ancestor<'a>(alternatives: &Alternatives<'a>) -> Result<Option<Key<'a>>, Invalid> {
    let ancestors = || alternatives.iter().flatten().filter(|term| term.test.is_none());
    let Some(first) = ancestors().next() else { return Ok(None) };
    let (KEY_PROPERTY, Content::Key(ancestor)) = (first.property, first.value) else {
        refuse!("an ancestor filter must compare {KEY_PROPERTY} with a key")
    };
    // Keys in normal form are equal if their bytes are.
    require!(
        ancestors().skip(1).all(|term| (term.property, term.value) == (first.property, first.value))
            && alternatives.iter().all(|terms| terms.iter().any(|term| term.test.is_none())),
        "a query can have only one ancestor, which must apply to every branch of an OR"
    );
    Ok(Some(Key::parse(ancestor)?))
}

/// The refusal of a global query where only one group can be read.
pub(super) fn not_in_one_group() -> Invalid {
    Invalid::Unsupported("a query without an ancestor, or of metadata, is not a read of one group".into())
}

fn multiply_out<'a>(filter: &'a Filter) -> Result<Alternatives<'a>, Invalid> {
    let (junction, filters) = match filter {
        Filter::Comparison(comparison) => return terms(comparison),
        Filter::Composite(junction, filters) if !filters.is_empty() => (*junction, filters),
        _ => refuse!("a filter is empty"),
    };
    let junction = Junction::try_from(junction).unwrap_or_default();
    let mut clauses = match junction {
        Junction::And => smallvec![Vec::new()],
        Junction::Or => Alternatives::new(),
        Junction::Unspecified => refuse!("a composite filter must be an AND or an OR"),
    };
    for inner in filters {
        let inner = multiply_out(inner)?;
        match &inner[..] {
            _ if junction == Junction::Or => clauses.extend(inner),
            [theirs] => clauses.iter_mut().for_each(|ours| ours.extend_from_slice(theirs)),
            _ => {
                let with_each =
                    |ours: &Vec<_>| Vec::from_iter(inner.iter().map(|theirs| [&ours[..], theirs].concat()));
                clauses = clauses.iter().flat_map(with_each).collect();
            }
        }
        check_size(&clauses)?;
    }
    Ok(clauses)
}

fn check_size(clauses: &[Vec<Term>]) -> Result<(), Invalid> {
    require!(
        clauses.len() <= MAX_CLAUSES,
        "a query's ORs and INs multiply out to more than {MAX_CLAUSES} cases"
    );
    require!(
        clauses.iter().all(|terms| terms.len() <= MAX_CONDITIONS),
        "a query has more than {MAX_CONDITIONS} filters"
    );
    Ok(())
}

fn terms<'a>(comparison: &'a Comparison) -> Result<Alternatives<'a>, Invalid> {
    let property = checked_name(comparison.property)?;
    let Some(value) = Value::parse(&comparison.value)?.content else { refuse!("a filter has no value") };
    let operator = Operator::try_from(comparison.operator).unwrap_or_default();
    let each = |test, most: usize| -> Result<Vec<Term>, Invalid> {
        let array = if let Content::Array(array) = value { array } else { &[] };
        let mut terms = Vec::new();
        for item in array_items(array).take(most + 1) {
            terms.extend(Value::parse(item?)?.content.map(|value| Term {
                property,
                test: Some(test),
                value,
            }));
        }
        require!(
            (1..=most).contains(&terms.len()),
            "{} needs an array of 1 to {most} values",
            operator.as_str_name()
        );
        Ok(terms)
    };
    let test = match operator {
        Operator::In => {
            return Ok(each(Test::Equal, MAX_CLAUSES)?.into_iter().map(|term| vec![term]).collect());
        }
        Operator::NotIn => return Ok(smallvec![each(Test::NotEqual, MAX_NOT_IN)?]),
        Operator::Equal => Some(Test::Equal),
        Operator::NotEqual => Some(Test::NotEqual),
        Operator::LessThan => Some(Test::Below),
        Operator::LessThanOrEqual => Some(Test::AtMost),
        Operator::GreaterThan => Some(Test::Above),
        Operator::GreaterThanOrEqual => Some(Test::AtLeast),
        Operator::HasAncestor => None,
        Operator::Unspecified => refuse!("a filter has no operator"),
    };
    Ok(smallvec![vec![Term { property, test, value }]])
}

/// Returns the name of a property that a query mentions, if its length is allowed.
pub(super) fn checked_name(name: &str) -> Result<&str, Invalid> {
    check_name("a property's name", name).map(|()| name)
}

impl Term<'_> {
    /// The value that the term compares with, in its [`ordered`] encoding.
    fn operand(&self, ancestor: &Key, is_global: bool) -> Result<ShortBytes, Invalid> {
        match (self.property, self.value) {
            (KEY_PROPERTY, Content::Key(key)) => {
                let key = Key::parse(key)?;
                require!(key.partition == ancestor.partition, "a key in a filter is not in the query's namespace");
                if is_global {
                    return Ok(ShortBytes::join(&[&layout::global_lineage(&key), &[ordered::END]]));
                }
                // A key in another group lies before all of this one's, or after.
                Ok(match key.root().cmp(&ancestor.root()) {
                    std::cmp::Ordering::Less => [ordered::KEY - 1][..].into(),
                    std::cmp::Ordering::Equal => layout::path(&key),
                    std::cmp::Ordering::Greater => [ordered::KEY + 1][..].into(),
                })
            }
            (KEY_PROPERTY, _) => refuse!("{KEY_PROPERTY} can only be compared with a key"),
            (_, Content::Array(_)) => refuse!("only IN and NOT_IN compare with an array"),
            (_, value) => ordered::value(value).ok_or_else(|| {
                Invalid::Unsupported("filters on a whole embedded entity are not supported yet: filter on its properties, as in address.city".into())
            }),
        }
    }
}
