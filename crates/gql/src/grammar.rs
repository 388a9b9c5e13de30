//! The clauses of a query, with one function for each rule.

use crate::input::Input;
use crate::pb::aggregation_query::aggregation::{self, Avg, Count, Sum};
use crate::pb::aggregation_query::{Aggregation, QueryType};
use crate::pb::filter::FilterType;
use crate::pb::gql_query_parameter::ParameterType;
use crate::pb::property_filter::Operator::{self, *};
use crate::pb::property_order::Direction;
use crate::pb::value::ValueType;
use crate::values::{self, count, value};
use crate::{Error, Statement, pb};

/// Each comparator, with its meaning after a property and before one.
const COMPARATORS: [(&[&str], Option<Operator>, Option<Operator>); 11] = [
    (&["="], Some(Equal), Some(Equal)),
    (&["!="], Some(NotEqual), Some(NotEqual)),
    (&["<"], Some(LessThan), Some(GreaterThan)),
    (&["<="], Some(LessThanOrEqual), Some(GreaterThanOrEqual)),
    (&[">"], Some(GreaterThan), Some(LessThan)),
    (&[">="], Some(GreaterThanOrEqual), Some(LessThanOrEqual)),
    (&["CONTAINS"], Some(Equal), None),
    (&["IN"], Some(In), Some(Equal)),
    (&["NOT", "IN"], Some(NotIn), None),
    (&["HAS", "ANCESTOR"], Some(HasAncestor), None),
    (&["HAS", "DESCENDANT"], None, Some(HasAncestor)),
];

/// A property's name as it was written, which may begin with its kind.
struct Path(Vec<String>);

impl Path {
    fn take(input: &mut Input) -> Result<Path, Error> {
        input.list(".", Input::name).map(Path)
    }

    fn of(&self, kind: &[pb::KindExpression]) -> pb::PropertyReference {
        let is_qualified = self.0.len() > 1 && kind.iter().any(|kind| kind.name == self.0[0]);
        pb::PropertyReference { name: self.0[usize::from(is_qualified)..].join(".") }
    }
}

/// An aggregation that has come before its kind.
enum Function {
    Count(Option<i64>),
    Sum(Path),
    Avg(Path),
}

pub fn statement(input: &mut Input) -> Result<Statement, Error> {
    let is_short_form =
        ["COUNT", "COUNT_UP_TO", "SUM", "AVG"].iter().any(|it| input.sees(&["SELECT", it, "("]));
    if !is_short_form && !input.sees(&["AGGREGATE"]) {
        let query = query(input)?;
        return input.finish().map(|()| Statement::Query(query));
    }
    input.advance();
    let functions = input.list(",", function)?;
    let query = match is_short_form {
        true => source(input)?,
        false => input.expect("OVER").and_then(|()| input.in_parentheses(query))?,
    };
    input.finish()?;
    let aggregations = functions.into_iter().map(|(function, alias)| {
        let operator = match function {
            Function::Count(up_to) => aggregation::Operator::Count(Count { up_to }),
            Function::Sum(path) => aggregation::Operator::Sum(Sum { property: Some(path.of(&query.kind)) }),
            Function::Avg(path) => aggregation::Operator::Avg(Avg { property: Some(path.of(&query.kind)) }),
        };
        Aggregation { alias, operator: Some(operator) }
    });
    let aggregations = aggregations.collect();
    Ok(Statement::Aggregation(pb::AggregationQuery {
        aggregations,
        query_type: Some(QueryType::NestedQuery(query)),
    }))
}

/// An aggregation and its alias.
fn function(input: &mut Input) -> Result<(Function, String), Error> {
    let function = if input.call("COUNT", |input| input.expect("*"))?.is_some() {
        Function::Count(None)
    } else if let Some(most) = input.call("COUNT_UP_TO", count)? {
        Function::Count(Some(most))
    } else if let Some(path) = input.call("SUM", Path::take)? {
        Function::Sum(path)
    } else {
        Function::Avg(
            input.call("AVG", Path::take)?.ok_or_else(|| input.expected("COUNT, COUNT_UP_TO, SUM or AVG"))?,
        )
    };
    Ok((function, if input.takes(&["AS"]) { input.name()? } else { String::new() }))
}

fn query(input: &mut Input) -> Result<pb::Query, Error> {
    input.expect("SELECT")?;
    let paths = |input: &mut Input| input.list(",", Path::take);
    let is_distinct = input.takes(&["DISTINCT"]);
    let on = if is_distinct { input.call("ON", paths)? } else { None };
    let selected =
        if (on.is_some() || !is_distinct) && input.takes(&["*"]) { Vec::new() } else { paths(input)? };
    let mut query = source(input)?;
    query.projection =
        selected.iter().map(|path| pb::Projection { property: Some(path.of(&query.kind)) }).collect();
    if is_distinct {
        query.distinct_on = on.unwrap_or(selected).iter().map(|path| path.of(&query.kind)).collect();
    }
    if input.takes(&["ORDER", "BY"]) {
        query.order = input.list(",", |input| {
            let property = Some(Path::take(input)?.of(&query.kind));
            let descends = !input.takes(&["ASC"]) && input.takes(&["DESC"]);
            let direction = if descends { Direction::Descending } else { Direction::Ascending };
            Ok(pb::PropertyOrder { property, direction: direction.into() })
        })?;
    }
    if input.takes(&["LIMIT"]) {
        let mut limit = Position::default();
        if input.call("FIRST", |input| input.list(",", |input| limit.take(input)))?.is_none() {
            limit.take(input)?;
        }
        (query.end_cursor, query.limit) = (limit.cursor.unwrap_or_default(), limit.count);
    }
    if input.takes(&["OFFSET"]) {
        let mut offset = Position::default();
        input.list("+", |input| offset.take(input))?;
        (query.start_cursor, query.offset) = (offset.cursor.unwrap_or_default(), offset.count.unwrap_or(0));
    }
    Ok(query)
}

/// The clauses `FROM` and `WHERE`.
fn source(input: &mut Input) -> Result<pb::Query, Error> {
    let kind =
        if input.takes(&["FROM"]) { vec![pb::KindExpression { name: input.name()? }] } else { Vec::new() };
    let filter = if input.takes(&["WHERE"]) { Some(conditions(input, &kind)?) } else { None };
    Ok(pb::Query { kind, filter, ..Default::default() })
}

fn conditions(input: &mut Input, kind: &[pb::KindExpression]) -> Result<pb::Filter, Error> {
    use pb::composite_filter::Operator::{And, Or};
    let join =
        |op: pb::composite_filter::Operator, filters: Vec<pb::Filter>| match <[_; 1]>::try_from(filters) {
            Ok([only]) => only,
            Err(filters) => pb::Filter {
                filter_type: Some(FilterType::CompositeFilter(pb::CompositeFilter {
                    op: op.into(),
                    filters,
                })),
            },
        };
    let all = |input: &mut Input| Ok(join(And, input.list("AND", |input| condition(input, kind))?));
    Ok(join(Or, input.list("OR", all)?))
}

fn condition(input: &mut Input, kind: &[pb::KindExpression]) -> Result<pb::Filter, Error> {
    if input.sees(&["("]) {
        return input.in_parentheses(|input| conditions(input, kind));
    }
    let (path, operator, value) = if input.sees_name() {
        let path = Path::take(input)?;
        match input.takes(&["IS", "NULL"]) {
            true => (path, Equal, values::of(ValueType::NullValue(0))),
            false => (path, comparator(input, true)?, value(input)?),
        }
    } else {
        let (value, operator) = (value(input)?, comparator(input, false)?);
        (Path::take(input)?, operator, value)
    };
    let filter =
        pb::PropertyFilter { property: Some(path.of(kind)), op: operator.into(), value: Some(value) };
    Ok(pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) })
}

fn comparator(input: &mut Input, follows_property: bool) -> Result<Operator, Error> {
    let found = COMPARATORS.iter().find_map(|&(words, after, before)| {
        if follows_property { after } else { before }.filter(|_| input.takes(words))
    });
    found.ok_or_else(|| input.expected("a comparison, such as = or <,"))
}

/// A `LIMIT` or an `OFFSET`.
#[derive(Default)]
struct Position {
    cursor: Option<prost::bytes::Bytes>,
    count: Option<i32>,
}

impl Position {
    /// Adds the cursor or the count that comes next.
    fn take(&mut self, input: &mut Input) -> Result<(), Error> {
        match input.binding()? {
            Some(ParameterType::Cursor(cursor)) if self.cursor.is_none() => {
                self.cursor = Some(cursor.clone());
                input.advance();
            }
            None | Some(ParameterType::Value(_)) if self.count.is_none() => self.count = Some(count(input)?),
            _ => return Err(input.error("a LIMIT or an OFFSET has at most one cursor and one integer")),
        }
        Ok(())
    }
}
