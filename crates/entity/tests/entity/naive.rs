//! What a query means, worked out the slow way on decoded values. It shares no code with the engine.
//!
//! Each entity gives a row for every way to pick one value of each sorted property. The rows that
//! pass the filter are sorted, and all but the first of each result are dropped.

use std::cmp::Ordering;

use quorate_entity::pb;
use quorate_entity::pb::filter::FilterType;
use quorate_entity::pb::key::path_element::IdType;
use quorate_entity::pb::value::ValueType::{self, *};

use crate::build::{Op, value};

type Test<'a> = (&'a str, Op, &'a ValueType);

fn compare(a: &ValueType, b: &ValueType) -> Ordering {
    let rank = |value: &ValueType| match value {
        NullValue(_) => (0, 0, Vec::new()),
        IntegerValue(number) => (1, *number, Vec::new()),
        TimestampValue(time) => (1, time.seconds * 1_000_000 + i64::from(time.nanos / 1000), Vec::new()),
        BooleanValue(flag) => (2, i64::from(*flag), Vec::new()),
        BlobValue(blob) => (3, 0, blob.to_vec()),
        StringValue(string) => (3, 0, string.clone().into_bytes()),
        DoubleValue(number) => (4, i64::from(!number.is_nan()), Vec::new()),
        GeoPointValue(_) => (5, 0, Vec::new()),
        _ => (6, 0, Vec::new()),
    };
    let path = |key: &pb::Key| -> Vec<_> {
        let element = |element: &pb::key::PathElement| match element.id_type.clone().unwrap() {
            IdType::Id(id) => (element.kind.clone(), None, id),
            IdType::Name(name) => (element.kind.clone(), Some(name), 0),
        };
        key.path.iter().map(element).collect()
    };
    rank(a).cmp(&rank(b)).then_with(|| match (a, b) {
        (DoubleValue(a), DoubleValue(b)) => a.partial_cmp(b).unwrap_or(Ordering::Equal),
        (GeoPointValue(a), GeoPointValue(b)) => {
            (a.latitude, a.longitude).partial_cmp(&(b.latitude, b.longitude)).unwrap()
        }
        (KeyValue(a), KeyValue(b)) => path(a).cmp(&path(b)),
        _ => Ordering::Equal,
    })
}

fn flatten(name: String, value: &pb::Value, out: &mut Vec<(String, ValueType)>) {
    match value.value_type.as_ref().unwrap() {
        _ if value.exclude_from_indexes => {}
        ArrayValue(array) => array.values.iter().for_each(|item| flatten(name.clone(), item, out)),
        EntityValue(inner) => {
            inner.properties.iter().for_each(|(own, item)| flatten(format!("{name}.{own}"), item, out))
        }
        plain => out.push((name, plain.clone())),
    }
}

pub fn values(entity: &pb::Entity, name: &str) -> Vec<ValueType> {
    let mut all = vec![("__key__".to_string(), KeyValue(entity.key.clone().unwrap()))];
    entity.properties.iter().for_each(|(own, value)| flatten(own.clone(), value, &mut all));
    all.into_iter().filter(|(own, _)| own == name).map(|(_, value)| value).collect()
}

fn items(list: &ValueType) -> impl Iterator<Item = &ValueType> {
    let ArrayValue(array) = list else { panic!("not an array") };
    array.values.iter().map(|item| item.value_type.as_ref().unwrap())
}

fn cases(filter: &pb::Filter) -> Vec<Vec<Test<'_>>> {
    match filter.filter_type.as_ref().unwrap() {
        FilterType::PropertyFilter(filter) => {
            let name = filter.property.as_ref().unwrap().name.as_str();
            let operand = filter.value.as_ref().unwrap().value_type.as_ref().unwrap();
            match filter.op() {
                Op::In => items(operand).map(|item| vec![(name, Op::Equal, item)]).collect(),
                op => vec![vec![(name, op, operand)]],
            }
        }
        FilterType::CompositeFilter(or) if or.op == 2 => or.filters.iter().flat_map(cases).collect(),
        FilterType::CompositeFilter(and) => {
            and.filters.iter().map(cases).fold(vec![vec![]], |left, right| {
                left.iter().flat_map(|a| right.iter().map(move |b| [a.clone(), b.clone()].concat())).collect()
            })
        }
    }
}

fn passes(value: &ValueType, &(_, op, operand): &Test) -> bool {
    match (op, value, operand) {
        (Op::HasAncestor, KeyValue(key), KeyValue(ancestor)) => key.path.starts_with(&ancestor.path),
        (Op::NotIn, ..) => items(operand).all(|item| compare(value, item).is_ne()),
        (Op::Equal, ..) => compare(value, operand).is_eq(),
        (Op::NotEqual, ..) => compare(value, operand).is_ne(),
        (Op::LessThan, ..) => compare(value, operand).is_lt(),
        (Op::LessThanOrEqual, ..) => compare(value, operand).is_le(),
        (Op::GreaterThan, ..) => compare(value, operand).is_gt(),
        _ => compare(value, operand).is_ge(),
    }
}

fn is_range(test: &Test) -> bool {
    !matches!(test.1, Op::Equal | Op::HasAncestor)
}

/// The values that a property may sort by in one case of the filter.
fn usable(entity: &pb::Entity, name: &str, case: &[Test]) -> Vec<ValueType> {
    let (ranges, equals): (Vec<&Test>, Vec<_>) =
        case.iter().filter(|test| test.0 == name).partition(|test| is_range(test));
    let mut values = values(entity, name);
    values.retain(|value| ranges.iter().all(|test| passes(value, test)));
    if ranges.is_empty() && !equals.is_empty() {
        values.retain(|value| equals.iter().any(|test| passes(value, test)));
    }
    values
}

fn satisfies(entity: &pb::Entity, case: &[Test]) -> bool {
    case.iter().all(|test| match is_range(test) {
        true => !usable(entity, test.0, case).is_empty(),
        false => values(entity, test.0).iter().any(|value| passes(value, test)),
    })
}

pub fn projected(query: &pb::Query) -> Vec<&str> {
    let names = query.projection.iter().map(|one| one.property.as_ref().unwrap().name.as_str());
    names.filter(|&name| name != "__key__").collect()
}

/// Properties, and whether each is descending.
fn order<'a>(query: &'a pb::Query, cases: &[Vec<Test<'a>>]) -> Vec<(&'a str, bool)> {
    let mut distinct: Vec<_> = query.distinct_on.iter().map(|on| on.name.as_str()).collect();
    let mut ranged: Vec<_> = cases[0].iter().map(|test| test.0).filter(|&name| name != "__key__").collect();
    ranged.retain(|&name| {
        query.order.is_empty()
            && cases.iter().all(|case| case.iter().any(|test| test.0 == name && is_range(test)))
    });
    distinct.sort();
    ranged.sort();
    let asked =
        query.order.iter().map(|one| (one.property.as_ref().unwrap().name.as_str(), one.direction == 2));
    let implied = [distinct, ranged, projected(query), vec!["__key__"]].concat();
    let mut order: Vec<(&str, bool)> = Vec::new();
    for (name, descending) in asked.chain(implied.into_iter().map(|name| (name, false))) {
        if order.iter().all(|(other, _)| *other != name) {
            order.push((name, descending));
        }
    }
    order
}

/// All results before cursors, offset and limit.
pub fn evaluate<'a>(
    entities: impl Iterator<Item = &'a pb::Entity>,
    query: &pb::Query,
) -> Vec<(&'a pb::Entity, pb::Entity)> {
    let cases = cases(query.filter.as_ref().unwrap());
    let (order, projected) = (order(query, &cases), projected(query));
    let kind = |entity: &pb::Entity| entity.key.as_ref().unwrap().path.last().unwrap().kind.clone();
    let mut rows = Vec::new();
    for entity in entities.filter(|entity| query.kind.iter().all(|wanted| wanted.name == kind(entity))) {
        for case in cases.iter().filter(|case| satisfies(entity, case)) {
            let mut picks = vec![Vec::new()];
            for (name, _) in &order {
                let values = usable(entity, name, case);
                picks = picks
                    .iter()
                    .flat_map(|pick| {
                        values.iter().map(|value| [&pick[..], std::slice::from_ref(value)].concat())
                    })
                    .collect();
            }
            rows.extend(picks.into_iter().map(|pick| (entity, pick)));
        }
    }
    rows.sort_by(|(_, a), (_, b)| {
        let columns = a.iter().zip(b).zip(&order);
        let mut verdicts =
            columns.map(|((a, b), (_, descending))| if *descending { compare(b, a) } else { compare(a, b) });
        verdicts.find(|verdict| verdict.is_ne()).unwrap_or(Ordering::Equal)
    });

    let is_distinct = |name: &str| query.distinct_on.iter().any(|on| on.name == name);
    let multiplies =
        |name: &str| projected.contains(&name) && (query.distinct_on.is_empty() || is_distinct(name));
    keep_first(&mut rows, &order, |name| name == "__key__" || multiplies(name));
    if !query.distinct_on.is_empty() {
        keep_first(&mut rows, &order, is_distinct);
    }
    let shown = |(entity, pick): Row<'a>| {
        let columns = order.iter().zip(pick).filter(|((name, _), _)| projected.contains(name));
        let properties = columns.map(|((name, _), picked)| (name.to_string(), value(picked))).collect();
        (
            entity,
            if query.projection.is_empty() {
                entity.clone()
            } else {
                pb::Entity { key: entity.key.clone(), properties }
            },
        )
    };
    rows.into_iter().map(shown).collect()
}

type Row<'a> = (&'a pb::Entity, Vec<ValueType>);

/// Of the rows that agree in the chosen columns, keeps the first.
fn keep_first(rows: &mut Vec<Row>, order: &[(&str, bool)], chosen: impl Fn(&str) -> bool) {
    let by_chosen = |&a: &usize, &b: &usize| {
        let columns = (0..order.len()).filter(|&column| chosen(order[column].0));
        columns.fold(Ordering::Equal, |so_far, column| {
            so_far.then_with(|| compare(&rows[a].1[column], &rows[b].1[column]))
        })
    };
    let mut kept: Vec<usize> = (0..rows.len()).collect();
    kept.sort_by(by_chosen);
    kept.dedup_by(|a, b| by_chosen(a, b).is_eq());
    kept.sort();
    *rows = kept.into_iter().map(|place| rows[place].clone()).collect();
}

/// Whether two results are the same. A projection may show either of two values that sort as equal.
pub fn same(a: &pb::Entity, b: &pb::Entity, projection: bool) -> bool {
    if !projection {
        return prost::Message::encode_to_vec(a) == prost::Message::encode_to_vec(b);
    }
    let mut pairs = a.properties.values().zip(b.properties.values());
    (&a.key, a.properties.keys().collect::<Vec<_>>()) == (&b.key, b.properties.keys().collect())
        && pairs.all(|(a, b)| compare(a.value_type.as_ref().unwrap(), b.value_type.as_ref().unwrap()).is_eq())
}

/// The exact sum of the numbers among `values`, rounded once. The finite doubles must be multiples of a half.
pub fn sum(values: &[ValueType]) -> pb::Value {
    let (mut halves, mut beyond, mut has_doubles) = (0, 0.0, false);
    for number in values {
        has_doubles |= matches!(number, DoubleValue(_));
        match *number {
            IntegerValue(integer) => halves += 2 * i128::from(integer),
            DoubleValue(double) if double.is_finite() => halves += (2.0 * double) as i128,
            DoubleValue(double) => beyond += double,
            _ => {}
        }
    }
    value(match i64::try_from(halves / 2) {
        Ok(whole) if !has_doubles => IntegerValue(whole),
        _ if beyond.is_nan() => DoubleValue(f64::NAN),
        _ => DoubleValue(halves as f64 / 2.0 + beyond),
    })
}

/// What the query's offset and limit leave of its results.
pub fn window<'a, T>(query: &pb::Query, all: &'a [T]) -> &'a [T] {
    let rest = all.get(query.offset as usize..).unwrap_or_default();
    &rest[..query.limit.map_or(usize::MAX, |limit| limit as usize).min(rest.len())]
}
