//! Checking a query, and settling its order.

use quorate_protocol::GroupId;

use super::filter::{self, property_name};
use super::listing::{Listing, Shape};
use super::{Clause, Column, KEY_PROPERTY, Query, conditions_on, cursor, has_inequality};
use crate::error::{refuse, require};
use crate::index::Sort;
use crate::key::{check_name, is_reserved};
use crate::mask::Mask;
use crate::ordered::Edge;
use crate::pb::property_order::Direction;
use crate::{Invalid, Scope, group_of, layout, pb};

const MAX_COLUMNS: usize = 100;

impl Listing {
    pub fn parse(
        scope: Scope,
        partition: Option<&pb::PartitionId>,
        mut request: pb::Query,
        mask: Option<Mask>,
    ) -> Result<(GroupId, Listing), Invalid> {
        if request.find_nearest.is_some() {
            return Err(Invalid::Unsupported(
                "vector search is not supported: rank the results in the client".into(),
            ));
        }
        let (mut ancestor, clauses) = filter::parse(scope, request.filter.take())?;
        scope.check_own(&mut ancestor, true)?;
        if let Some(partition) = partition {
            scope.check_partition(partition)?;
            let namespace = ancestor.partition_id.as_ref().map_or("", |own| &own.namespace_id);
            require!(
                partition.namespace_id == namespace,
                "the query and its ancestor are in different namespaces"
            );
        }
        let shape = shape(&request, mask)?;
        let (columns, distinct) = columns(&request, &clauses, shape.projected())?;
        let mut query = Query {
            kind: kind(request.kind)?,
            lineage: layout::lineage(&ancestor),
            depth: (ancestor.path.len() - 1) as u8,
            clauses,
            columns,
            distinct,
            start: Edge::FIRST,
            end: Edge::LAST,
        };
        require!(
            query.kind.is_some() || query.properties().all(|property| property == KEY_PROPERTY),
            "a kind is required to filter, order or project by anything but {KEY_PROPERTY}"
        );
        let group = group_of(&ancestor)?;
        let seal = cursor::Seal::of(group, &query);
        query.start = seal.open(&query, &request.start_cursor)?.unwrap_or(Edge::FIRST);
        query.end = seal.open(&query, &request.end_cursor)?.unwrap_or(Edge::LAST);
        let (Ok(offset), Ok(limit)) =
            (request.offset.try_into(), request.limit.map(usize::try_from).transpose())
        else {
            refuse!("a query's offset and limit cannot be negative")
        };
        Ok((group, Listing { query, shape, seal, offset, limit }))
    }
}

fn kind(mut kinds: Vec<pb::KindExpression>) -> Result<Option<String>, Invalid> {
    require!(kinds.len() <= 1, "a query can name at most one kind");
    let Some(pb::KindExpression { name }) = kinds.pop() else { return Ok(None) };
    check_name("a kind", &name)?;
    if is_reserved(&name) {
        return Err(Invalid::Unsupported(
            "metadata and statistics are not supported yet: query your own kinds".into(),
        ));
    }
    Ok(Some(name))
}

fn shape(request: &pb::Query, mask: Option<Mask>) -> Result<Shape, Invalid> {
    let named = request.projection.len() + request.order.len() + request.distinct_on.len();
    require!(named <= MAX_COLUMNS, "a query orders and projects by more than {MAX_COLUMNS} properties");
    if request.projection.is_empty() {
        return Ok(Shape::Whole(mask));
    }
    require!(mask.is_none(), "a projection cannot have a property mask");
    let mut names = Vec::new();
    for projection in &request.projection {
        names.push(property_name(projection.property.as_ref())?.to_owned());
    }
    names.retain(|name| name != KEY_PROPERTY);
    Ok(Shape::Projected(names))
}

/// The whole order: as asked, then the distinct properties, then (if none was asked) those with
/// inequalities, then the projected ones, then the key. Also how many columns are distinct.
fn columns(
    request: &pb::Query,
    clauses: &[Clause],
    projected: &[String],
) -> Result<(Vec<Column>, usize), Invalid> {
    let mut distinct =
        request.distinct_on.iter().map(|on| property_name(Some(on))).collect::<Result<Vec<_>, _>>()?;
    distinct.sort_unstable();
    distinct.dedup();
    let is_projected = |property: &str| projected.iter().any(|name| name == property);
    let is_constant = |property: &str| match clauses {
        [clause] => conditions_on(clause, property).next().is_some() && !has_inequality(clause, property),
        _ => false,
    };

    let mut sorts = Vec::new();
    for order in &request.order {
        let property = property_name(order.property.as_ref())?;
        let Ok(direction) = Direction::try_from(order.direction) else {
            refuse!("an order has an unknown direction")
        };
        // An order that changes nothing would only keep an index from fitting.
        if !is_constant(property) || is_projected(property) || distinct.contains(&property) {
            sorts
                .push(Sort { property: property.to_owned(), descending: direction == Direction::Descending });
        }
    }
    let ranged = clauses.iter().take(usize::from(request.order.is_empty())).flatten();
    let ranged = ranged.map(|condition| condition.property.as_str()).filter(|&property| {
        property != KEY_PROPERTY && clauses.iter().all(|clause| has_inequality(clause, property))
    });
    let implied = distinct.iter().copied().chain(ranged).chain(projected.iter().map(String::as_str));
    sorts.extend(implied.chain([KEY_PROPERTY]).map(Sort::ascending));

    // Each clause may sort a filtered array by another value, so a projection treats it as projected.
    let varies =
        |property: &str| clauses.len() > 1 && clauses.iter().flatten().any(|on| on.property == property);
    let mut columns: Vec<Column> = Vec::new();
    for sort in sorts {
        if columns.iter().all(|column| column.sort.property != sort.property) {
            let shown = is_projected(&sort.property) || (!projected.is_empty() && varies(&sort.property));
            let spread = shown && (distinct.is_empty() || columns.len() < distinct.len());
            columns.push(Column { sort, spread });
        }
    }
    require!(
        columns.iter().take(distinct.len()).all(|column| distinct.contains(&column.sort.property.as_str())),
        "the distinct properties must come before all others in the order"
    );
    Ok((columns, distinct.len()))
}
