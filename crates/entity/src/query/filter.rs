//! A query's filter, multiplied out into clauses.

use super::{Clause, Condition, KEY_PROPERTY, Test};
use crate::error::{refuse, require};
use crate::key::{check_name, root_of};
use crate::pb::composite_filter::Operator as Junction;
use crate::pb::filter::FilterType;
use crate::pb::property_filter::Operator;
use crate::pb::value::ValueType;
use crate::{Invalid, Scope, layout, ordered, pb, value};

const MAX_CLAUSES: usize = 30;
const MAX_CONDITIONS: usize = 100;
const MAX_NOT_IN: usize = 10;
/// Each clause has its own copy of a name and a value, so this counts what they multiply out to.
const MAX_FILTER_BYTES: usize = 2 << 20;

/// One comparison. `test` is `None` for an ancestor.
#[derive(Clone)]
struct Term<'a> {
    property: &'a str,
    test: Option<Test>,
    value: &'a ValueType,
}

/// Returns the ancestor, which all clauses must share, and the clauses.
pub(super) fn parse(scope: Scope, filter: Option<pb::Filter>) -> Result<(pb::Key, Vec<Clause>), Invalid> {
    let Some(mut filter) = filter else { return Err(no_ancestor()) };
    normalize(scope, &mut filter)?;
    let alternatives = multiply_out(&filter)?;
    let ancestors = || alternatives.iter().flatten().filter(|term| term.test.is_none());
    let Some(first) = ancestors().next() else { return Err(no_ancestor()) };
    let (KEY_PROPERTY, ValueType::KeyValue(ancestor)) = (first.property, first.value) else {
        refuse!("an ancestor filter must compare {KEY_PROPERTY} with a key")
    };
    require!(
        ancestors().all(|term| (term.property, term.value) == (first.property, first.value))
            && alternatives.iter().all(|terms| terms.iter().any(|term| term.test.is_none())),
        "a query can have only one ancestor, which must apply to every branch of an OR"
    );
    let (mut clauses, mut bytes) = (Vec::with_capacity(alternatives.len()), 0);
    for terms in &alternatives {
        let mut clause = Clause::new();
        for term in terms {
            if let Some(test) = term.test {
                let value = term.operand(ancestor)?;
                bytes += term.property.len() + value.len();
                require!(
                    bytes <= MAX_FILTER_BYTES,
                    "the names and values in a query's filters multiply out to more than {} MiB: use fewer or shorter ones",
                    MAX_FILTER_BYTES >> 20
                );
                clause.push(Condition { property: term.property.to_owned(), test, value: value.into() });
            }
        }
        // Some clients list their filters in a different order each time, and cursors must not mind.
        clause.sort_unstable();
        clause.dedup();
        clauses.push(clause);
    }
    clauses.sort_unstable();
    clauses.dedup();
    Ok((ancestor.clone(), clauses))
}

fn no_ancestor() -> Invalid {
    Invalid::Unsupported(
        "queries without an ancestor are not supported yet: add an ancestor filter, so that the query stays within one entity group"
            .into(),
    )
}

fn normalize(scope: Scope, filter: &mut pb::Filter) -> Result<(), Invalid> {
    match &mut filter.filter_type {
        Some(FilterType::CompositeFilter(composite)) => {
            composite.filters.iter_mut().try_for_each(|inner| normalize(scope, inner))
        }
        Some(FilterType::PropertyFilter(pb::PropertyFilter { value: Some(value), .. })) => {
            value::normalize(scope, value)
        }
        _ => Ok(()),
    }
}

fn multiply_out(filter: &pb::Filter) -> Result<Vec<Vec<Term<'_>>>, Invalid> {
    let composite = match &filter.filter_type {
        Some(FilterType::PropertyFilter(filter)) => return comparison(filter),
        Some(FilterType::CompositeFilter(composite)) if !composite.filters.is_empty() => composite,
        _ => refuse!("a filter is empty"),
    };
    let mut clauses = match composite.op() {
        Junction::And => vec![Vec::new()],
        Junction::Or => Vec::new(),
        Junction::Unspecified => refuse!("a composite filter must be an AND or an OR"),
    };
    for inner in &composite.filters {
        let inner = multiply_out(inner)?;
        if composite.op() == Junction::Or {
            clauses.extend(inner);
        } else {
            clauses = clauses
                .iter()
                .flat_map(|ours| inner.iter().map(|theirs| [&ours[..], theirs].concat()))
                .collect();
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

fn comparison(filter: &pb::PropertyFilter) -> Result<Vec<Vec<Term<'_>>>, Invalid> {
    let property = property_name(filter.property.as_ref())?;
    let Some(value) = filter.value.as_ref().and_then(|value| value.value_type.as_ref()) else {
        refuse!("a filter has no value")
    };
    let each = |test, most: usize| match value {
        ValueType::ArrayValue(array) if (1..=most).contains(&array.values.len()) => {
            let values = array.values.iter().filter_map(|item| item.value_type.as_ref());
            Ok(values.map(move |value| Term { property, test: Some(test), value }))
        }
        _ => Err(Invalid::Argument(format!(
            "{} needs an array of 1 to {most} values",
            filter.op().as_str_name()
        ))),
    };
    let test = match filter.op() {
        Operator::In => return Ok(each(Test::Equal, MAX_CLAUSES)?.map(|term| vec![term]).collect()),
        Operator::NotIn => return Ok(vec![each(Test::NotEqual, MAX_NOT_IN)?.collect()]),
        Operator::Equal => Some(Test::Equal),
        Operator::NotEqual => Some(Test::NotEqual),
        Operator::LessThan => Some(Test::Below),
        Operator::LessThanOrEqual => Some(Test::AtMost),
        Operator::GreaterThan => Some(Test::Above),
        Operator::GreaterThanOrEqual => Some(Test::AtLeast),
        Operator::HasAncestor => None,
        Operator::Unspecified => refuse!("a filter has no operator"),
    };
    Ok(vec![vec![Term { property, test, value }]])
}

pub(super) fn property_name(reference: Option<&pb::PropertyReference>) -> Result<&str, Invalid> {
    let name = reference.map_or("", |reference| &reference.name);
    check_name("a property's name", name)?;
    Ok(name)
}

impl Term<'_> {
    fn operand(&self, ancestor: &pb::Key) -> Result<Vec<u8>, Invalid> {
        match (self.property, self.value) {
            (KEY_PROPERTY, ValueType::KeyValue(key)) => {
                require!(key.partition_id == ancestor.partition_id, "a key in a filter is not in the query's namespace");
                // A key in another group lies before all of this one's, or after.
                Ok(match root_of(key).cmp(&root_of(ancestor)) {
                    std::cmp::Ordering::Less => vec![ordered::KEY - 1],
                    std::cmp::Ordering::Equal => layout::path(key),
                    std::cmp::Ordering::Greater => vec![ordered::KEY + 1],
                })
            }
            (KEY_PROPERTY, _) => refuse!("{KEY_PROPERTY} can only be compared with a key"),
            (_, ValueType::ArrayValue(_)) => refuse!("only IN and NOT_IN compare with an array"),
            (_, value) => ordered::value(value).ok_or_else(|| {
                Invalid::Unsupported("filters on a whole embedded entity are not supported yet: filter on its properties, as in address.city".into())
            }),
        }
    }
}
