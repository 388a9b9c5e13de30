//! Checking a query, and settling its order.

use compact_str::CompactString;
use quorate_protocol::GroupId;
use smallvec::SmallVec;

use super::filter::{self, checked_name};
use super::global::Metadata;
use super::listing::{Listing, Shape};
use super::request::{Filter, QueryRequest};
use super::{
    Clause, Column, History, KEY_PROPERTY, Query, VERSION_PROPERTY, conditions_on, cursor, has_inequality,
};
use crate::error::{refuse, require};
use crate::index::Sort;
use crate::key::{check_name, is_reserved};
use crate::mask::Mask;
use crate::message::{Key, Nesting, Partition};
use crate::ordered::Edge;
use crate::pb::property_order::Direction;
use crate::queue::OUTBOX_KIND;
use crate::{Invalid, Scope, codec, layout};

const MAX_COLUMNS: usize = 100;

/// Where a query looks for its results.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// In the group of its ancestor.
    Group,
    /// In all groups of its namespace.
    Namespace,
}

impl Listing {
    /// Checks an encoded `Query` that is a field of a request, and returns its ancestor's group with it. A global query
    /// gets an id that stands for its namespace.
    pub fn parse(
        scope: Scope,
        partition: Option<Partition>,
        extent: Extent,
        encoded: &[u8],
        mask: Option<Mask>,
    ) -> Result<(GroupId, Listing), Invalid> {
        let mut request = QueryRequest::parse(encoded)?;
        if request.finds_nearest {
            return Err(Invalid::Unsupported(
                "vector search is not supported: rank the results in the client".into(),
            ));
        }
        let nesting = Nesting::OUTERMOST.inner()?;
        let filter = request.filter.map(|filter| Filter::parse(scope, filter, nesting)).transpose()?;
        let is_global = extent == Extent::Namespace;
        let namespace = is_global.then(|| scope.own_partition(partition.unwrap_or_default())).transpose()?;
        let (ancestor, clauses) = filter::clauses(filter.as_ref(), namespace)?;
        let kind = kind(&request.kinds, extent)?;
        require!(
            !is_global || ancestor.path.is_empty() || kind.as_deref().and_then(Metadata::named).is_some(),
            "a query with an ancestor is not global"
        );
        // The ancestor has been checked as a value, but a value may be a key of another project.
        let own = ancestor.partition.unwrap_or_default();
        scope.check_partition(own)?;
        if let Some(partition) = namespace.or(partition) {
            scope.check_partition(partition)?;
            require!(
                partition.namespace == own.namespace,
                "the query and its ancestor are in different namespaces"
            );
        }
        let shape = shape(&request, mask)?;
        let (columns, distinct) = columns(&request, &clauses, shape.projected())?;
        let mut query = Query {
            kind,
            lineage: if is_global { layout::global_lineage(&ancestor) } else { layout::lineage(&ancestor) },
            depth: ancestor.path.len().saturating_sub(1) as u8,
            clauses,
            columns,
            distinct,
            start: Edge::FIRST,
            end: Edge::LAST,
        };
        require!(
            query.kind.is_some()
                || query.properties().all(|property| matches!(property, KEY_PROPERTY | VERSION_PROPERTY)),
            "a kind is required to filter, order or project by anything but {KEY_PROPERTY} and {VERSION_PROPERTY}"
        );
        require!(
            !is_global || query.properties().all(|property| property != VERSION_PROPERTY),
            "versions order the writes of one group, so a query of {VERSION_PROPERTY} needs an ancestor"
        );
        let mut root = Vec::new();
        if let Some(history) = query.history() {
            require!(
                !is_global && (history == History::Deletions || query.depth == 0),
                "a query of __deleted__ needs an ancestor, and one of __entity_group__ needs the group's root as that"
            );
            Key { partition: ancestor.partition, path: ancestor.path.iter().take(1).copied().collect() }
                .encode(&mut root);
        }
        let group =
            if is_global { GroupId(codec::strong_hash(&ancestor.root())) } else { ancestor.group()? };
        let mut trailer = &[][..];
        (_, request.start_cursor) = cursor::Rest::split(request.start_cursor)?;
        (_, request.end_cursor) = cursor::Rest::split(request.end_cursor)?;
        if is_global {
            (request.start_cursor, trailer) = cursor::split_trailer(request.start_cursor)?;
            (request.end_cursor, _) = cursor::split_trailer(request.end_cursor)?;
        }
        let fingerprint = cursor::QueryFingerprint::of(group, &query);
        let (start, continuation) =
            fingerprint.open(&query, request.start_cursor)?.unwrap_or((Edge::FIRST, None));
        query.start = start;
        query.end = fingerprint.open(&query, request.end_cursor)?.map_or(Edge::LAST, |(end, _)| end);
        let (Ok(offset), Ok(limit)) =
            (request.offset.try_into(), request.limit.map(usize::try_from).transpose())
        else {
            refuse!("a query's offset and limit cannot be negative")
        };
        let (has_open_cursors, may_lose_its_rest, trailer) = (false, false, trailer.to_vec());
        Ok((
            group,
            Listing {
                query,
                shape,
                fingerprint,
                offset,
                limit,
                continuation,
                has_open_cursors,
                may_lose_its_rest,
                trailer,
                root,
                explain: None,
            },
        ))
    }
}

fn kind(kinds: &[&str], extent: Extent) -> Result<Option<CompactString>, Invalid> {
    require!(kinds.len() <= 1, "a query can name at most one kind");
    let Some(&name) = kinds.first() else { return Ok(None) };
    check_name("a kind", name)?;
    require!(name.as_bytes() != OUTBOX_KIND, "queued messages cannot be read: query what they write instead");
    match Metadata::named(name) {
        Some(_) if extent == Extent::Group => Err(filter::not_in_one_group()),
        None if super::global::is_statistic(name) => {
            require!(extent != Extent::Group, "a query of statistics has no ancestor");
            Ok(Some(name.into()))
        }
        None if is_reserved(name.as_bytes()) && History::named(name).is_none() => Err(Invalid::Unsupported(
            "of the statistics, only __Stat_Total__ and __Stat_Kind__ are supported. There are also __namespace__, __kind__ and __property__".into(),
        )),
        _ => Ok(Some(name.into())),
    }
}

fn shape(request: &QueryRequest, mask: Option<Mask>) -> Result<Shape, Invalid> {
    let named = request.projection.len() + request.order.len() + request.distinct_on.len();
    require!(named <= MAX_COLUMNS, "a query orders and projects by more than {MAX_COLUMNS} properties");
    if request.projection.is_empty() {
        return Ok(Shape::Whole(mask));
    }
    require!(mask.is_none(), "a projection cannot have a property mask");
    let mut names = Vec::new();
    for projection in &request.projection {
        names.push(CompactString::from(checked_name(projection)?));
    }
    names.retain(|name| name != KEY_PROPERTY);
    Ok(Shape::Projected(names))
}

/// Returns the whole order, and how many of its columns are distinct. The order begins as the query asks. Then
/// come the distinct properties, those with inequalities if no order was asked for, the projected ones, and the key.
fn columns(
    request: &QueryRequest,
    clauses: &[Clause],
    projected: &[CompactString],
) -> Result<(Vec<Column>, usize), Invalid> {
    let mut distinct =
        request.distinct_on.iter().map(|on| checked_name(on)).collect::<Result<Vec<_>, _>>()?;
    distinct.sort_unstable();
    distinct.dedup();
    let is_projected = |property: &str| projected.iter().any(|name| name == property);
    let is_constant = |property: &str| match clauses {
        [clause] => conditions_on(clause, property).next().is_some() && !has_inequality(clause, property),
        _ => false,
    };

    let mut sorts: SmallVec<[(&str, bool); 4]> = SmallVec::new();
    let mut is_reversed = false;
    for &(property, direction) in &request.order {
        let property = checked_name(property)?;
        let Ok(direction) = Direction::try_from(direction) else {
            refuse!("an order has an unknown direction")
        };
        is_reversed |= property == KEY_PROPERTY && direction == Direction::Descending;
        // An order that changes nothing would only keep an index from fitting.
        if !is_constant(property) || is_projected(property) || distinct.contains(&property) {
            sorts.push((property, direction == Direction::Descending));
        }
    }
    let ranged = clauses.iter().take(usize::from(request.order.is_empty())).flatten();
    let ranged = ranged.map(|condition| condition.property.as_str()).filter(|&property| {
        property != KEY_PROPERTY && clauses.iter().all(|clause| has_inequality(clause, property))
    });
    let implied = distinct.iter().copied().chain(ranged).chain(projected.iter().map(CompactString::as_str));
    sorts.extend(implied.map(|property| (property, false)));
    // Even a constant key keeps its direction, by which a cursor tells its query from the reverse.
    sorts.push((KEY_PROPERTY, is_reversed));

    let mut columns: Vec<Column> = Vec::with_capacity(2);
    for &(property, descending) in &sorts {
        if columns.iter().all(|column| column.sort.property != property) {
            let spread = is_projected(property) && (distinct.is_empty() || columns.len() < distinct.len());
            columns.push(Column { sort: Sort { property: property.into(), descending }, spread });
        }
    }
    require!(
        columns.iter().take(distinct.len()).all(|column| distinct.contains(&column.sort.property.as_str())),
        "the distinct properties must come before all others in the order"
    );
    Ok((columns, distinct.len()))
}
