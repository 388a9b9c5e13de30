use fastrand::Rng;

use crate::pb::aggregation_query::{QueryType, aggregation};
use crate::pb::filter::FilterType;
use crate::pb::gql_query_parameter::ParameterType;
use crate::pb::key::{PathElement, path_element::IdType};
use crate::pb::property_filter::Operator::{self, *};
use crate::pb::value::ValueType::{self, *};
use crate::values::of;
use crate::{Statement, parse, pb};

fn partition(project: &str, database: &str, namespace: &str) -> pb::PartitionId {
    pb::PartitionId {
        project_id: project.into(),
        database_id: database.into(),
        namespace_id: namespace.into(),
    }
}

/// It has a number `@n`, a cursor `@c` and a long string `@long`.
fn gql(text: &str) -> pb::GqlQuery {
    let bound = [
        ("n", ParameterType::Value(of(IntegerValue(7)))),
        ("c", ParameterType::Cursor("here".into())),
        ("long", ParameterType::Value(of(StringValue("x".repeat(10_000))))),
    ];
    let named_bindings =
        bound.map(|(name, it)| (name.into(), pb::GqlQueryParameter { parameter_type: Some(it) })).into();
    pb::GqlQuery { query_string: text.into(), allow_literals: true, named_bindings, ..Default::default() }
}

fn run(gql: &pb::GqlQuery) -> Result<Statement, String> {
    parse(gql, &partition("p", "d", "n")).map_err(|error| error.to_string())
}

fn query(text: &str) -> pb::Query {
    match run(&gql(text)) {
        Ok(Statement::Query(query)) => query,
        other => panic!("{text}: {other:?}"),
    }
}

fn compare(name: &str, op: Operator, value: ValueType) -> pb::Filter {
    let property = Some(pb::PropertyReference { name: name.into() });
    let filter = pb::PropertyFilter { property, op: op.into(), value: Some(of(value)) };
    pb::Filter { filter_type: Some(FilterType::PropertyFilter(filter)) }
}

#[test]
fn every_clause_finds_its_field() {
    let query = query(
        "\u{feff}select DISTINCT on (K.a) a, `K.b`, K.K.c\r\nfrom K order by a desc, b.c asc, count limit first(@c, 5) offset @c + @n",
    );
    let name = |it: &Option<pb::PropertyReference>| it.clone().unwrap().name;
    assert_eq!(Vec::from_iter(query.projection.iter().map(|it| name(&it.property))), ["a", "K.b", "K.c"]);
    assert_eq!(query.distinct_on, [pb::PropertyReference { name: "a".into() }]);
    let order =
        Vec::from_iter(query.order.iter().map(|it| format!("{} {}", name(&it.property), it.direction)));
    assert_eq!(order, ["a 2", "b.c 1", "count 1"]);
    assert_eq!((query.limit, query.offset), (Some(5), 7));
    assert_eq!([query.start_cursor, query.end_cursor], ["here", "here"]);
    assert_eq!(
        self::query("SELECT DISTINCT a, b FROM K"),
        self::query("SELECT DISTINCT ON (a, b) a, b FROM K")
    );
    assert_eq!(self::query("SELECT *"), pb::Query::default());
}

/// Bug 1761. Text that is pasted from a page has no-break spaces.
#[test]
fn every_kind_of_space_ends_a_name() {
    let plain = "SELECT a FROM K WHERE b = 1 AND c = @n ";
    for space in ["\u{a0}", "\u{202f}", "\u{3000}"] {
        assert_eq!(query(&plain.replace(' ', space)), query(plain));
        assert_eq!(query(&format!("SELECT * FROM `K{space}`")).kind[0].name, format!("K{space}"));
    }
}

#[test]
fn conditions_and_literals_mean_what_datastore_says() {
    let key = |partition| {
        let path = [("A", IdType::Id(1)), ("b c", IdType::Name("x".into()))];
        let path = path.map(|(kind, id)| PathElement { kind: kind.into(), id_type: Some(id) }).into();
        KeyValue(pb::Key { partition_id: Some(partition), path })
    };
    let array = ArrayValue(pb::ArrayValue { values: vec![of(IntegerValue(7)), of(NullValue(0))] });
    for (text, name, op, value) in [
        ("7 > a", "a", LessThan, IntegerValue(7)),
        ("+.5<=a", "a", GreaterThanOrEqual, DoubleValue(0.5)),
        ("a!=-3.", "a", NotEqual, DoubleValue(-3.0)),
        ("a >= 314159e-5", "a", GreaterThanOrEqual, DoubleValue(314159.0 / 1e5)),
        ("a < -9223372036854775808", "a", LessThan, IntegerValue(i64::MIN)),
        ("a IS null", "a", Equal, NullValue(0)),
        ("True IN big$é", "big$é", Equal, BooleanValue(true)),
        (r"`x``y` CONTAINS 'it''s\n\%'", "x`y", Equal, StringValue("it's\n\\%".into())),
        ("key IN ARRAY(@n, NULL)", "key", In, array.clone()),
        ("a NOT IN ARRAY(7, NULL)", "a", NotIn, array),
        ("a = BLOB('-_8')", "a", Equal, BlobValue(vec![0xfb, 0xff].into())),
        (
            "a = DATETIME('1970-01-01t01:00:01.5+01:00')",
            "a",
            Equal,
            TimestampValue("1970-01-01T00:00:01.5Z".parse().unwrap()),
        ),
        ("__key__ HAS ANCESTOR KEY(A, 1, `b c`, 'x')", "__key__", HasAncestor, key(partition("p", "d", "n"))),
        (
            "KEY(NAMESPACE(''), A, 1, 'b c', \"x\") HAS DESCENDANT __key__",
            "__key__",
            HasAncestor,
            key(partition("p", "d", "")),
        ),
        ("a = KEY(PROJECT('q'), A, 1, `b c`, 'x')", "a", Equal, key(partition("q", "", "n"))),
    ] {
        assert_eq!(
            query(&format!("SELECT * FROM K WHERE {text}")).filter,
            Some(compare(name, op, value)),
            "{text}"
        );
    }
    assert_eq!(
        query("SELECT * WHERE a = 1 OR b = 2 AND c = 3"),
        query("SELECT * WHERE a = 1 OR (b = 2 AND (c = 3))")
    );
}

#[test]
fn both_forms_of_an_aggregation_agree() {
    let list = "COUNT(*) AS all, COUNT_UP_TO(@n), SUM(K.a), AVG(a)";
    let short = run(&gql(&format!("SELECT {list} FROM K WHERE a > 1")));
    assert_eq!(short, run(&gql(&format!("AGGREGATE {list} OVER (SELECT * FROM K WHERE a > 1)"))));
    let Ok(Statement::Aggregation(short)) = short else { panic!("{short:?}") };
    assert_eq!(short.query_type, Some(QueryType::NestedQuery(query("SELECT * FROM K WHERE a > 1"))));
    let property = Some(pb::PropertyReference { name: "a".into() });
    let expected = [
        ("all", aggregation::Operator::Count(aggregation::Count { up_to: None })),
        ("", aggregation::Operator::Count(aggregation::Count { up_to: Some(7) })),
        ("", aggregation::Operator::Sum(aggregation::Sum { property: property.clone() })),
        ("", aggregation::Operator::Avg(aggregation::Avg { property })),
    ];
    assert_eq!(
        Vec::from_iter(short.aggregations.iter().map(|it| (&*it.alias, it.operator.clone().unwrap()))),
        expected
    );
}

#[test]
fn a_mistake_is_named_with_its_place() {
    for (text, expected) in [
        ("SELECT *\nFROM K WHERE é = 'x", "line 2, column 18: this ' is not closed"),
        ("", "column 1: \"SELECT\" should"),
        ("SELECT * FROM K WHERE first-name = 1", "needs backquotes"),
        ("SELECT order FROM K", "needs backquotes"),
        ("SELECT * FROM K WHERE a = b", "column 27: a value"),
        ("SELECT * FROM K WHERE a = 9223372036854775808", "64 bits"),
        ("SELECT * FROM K WHERE a = 1e999", "64 bits"),
        ("SELECT * FROM K WHERE a = DATETIME('2013-02-29T00:00:00Z')", "a time like"),
        ("SELECT * FROM K WHERE a = @c", "a cursor can only"),
        ("SELECT * FROM K WHERE a = @0", "nothing is bound"),
        ("SELECT * FROM K LIMIT -1", "neither negative"),
        ("SELECT * FROM K LIMIT 2147483648", "too large"),
        ("SELECT * FROM K OFFSET 1 + 2", "at most one"),
        ("SELECT * FROM K OFFSET @c +17", "or the end"),
        ("SELECT COUNT(*) FROM K LIMIT 1", "or the end"),
        (&format!("SELECT * WHERE {}", "(".repeat(60_000)), "nested only 20"),
        (&format!("SELECT * WHERE a IN {}", "ARRAY(".repeat(10_000)), "nested only 20"),
        (&format!("SELECT * WHERE a IN ARRAY({}1)", "@long,".repeat(100)), "more than 256 KiB"),
        (&" ".repeat(70_000), "longer than 64 KiB"),
    ] {
        let error = run(&gql(text)).unwrap_err();
        assert!(error.contains(expected), "{text:.80}: {error}");
    }
}

/// Bug 3754.
#[test]
fn each_key_counts_its_partition() {
    let keys = |count| gql(&format!("SELECT * WHERE a IN ARRAY({}1)", "KEY(K,1),".repeat(count)));
    let long = "x".repeat(100_000);
    for partition in [partition(&long, "", ""), partition("p", &long, ""), partition("p", "", &long)] {
        assert!(parse(&keys(2), &partition).is_ok());
        assert!(parse(&keys(3), &partition).is_err_and(|it| it.to_string().contains("more than 256 KiB")));
    }
    assert!(run(&keys(7000)).is_ok());
}

#[test]
fn literals_need_permission_and_numbered_bindings_must_be_used() {
    let strict = |text| {
        let gql = gql(text);
        run(&pb::GqlQuery {
            allow_literals: false,
            positional_bindings: vec![gql.named_bindings["n"].clone()],
            ..gql
        })
    };
    let expected = query("SELECT * WHERE a IN ARRAY(7) AND b = NULL LIMIT 7");
    assert_eq!(
        strict("SELECT * WHERE a IN ARRAY(@1) AND b IS NULL LIMIT @n"),
        Ok(Statement::Query(expected))
    );
    for text in
        ["SELECT * WHERE a = @1 OR a = 1", "SELECT * WHERE a = @1 LIMIT 1", "SELECT * WHERE a = KEY(K, 1)"]
    {
        assert!(strict(text).unwrap_err().contains("allow_literals"), "{text}");
    }
    assert!(strict("SELECT *").unwrap_err().contains("@1 is bound, but never used"));
}

/// A random filter, and a text for it.
fn random_filter(rng: &mut Rng, depth: usize) -> (pb::Filter, String) {
    if depth > 0 && rng.bool() {
        let (op, word) = rng.choice([(1, " and "), (2, "\nOR\t")]).unwrap();
        let (filters, texts): (_, Vec<_>) =
            (0..rng.usize(2..4)).map(|_| random_filter(rng, depth - 1)).unzip();
        let filter_type = Some(FilterType::CompositeFilter(pb::CompositeFilter { op, filters }));
        return (pb::Filter { filter_type }, format!("({})", texts.join(word)));
    }
    let mut string = |quote: &str| {
        let text = String::from_iter(
            (0..rng.usize(1..6)).map(|_| rng.choice("a'\"`\\\n% @(é😀".chars().collect::<Vec<_>>()).unwrap()),
        );
        let escaped = text.replace('\\', "\\\\").replace('\n', "\\n").replace(quote, &quote.repeat(2));
        (text, format!("{quote}{escaped}{quote}"))
    };
    let ((name, quoted), (text, literal)) = (string("`"), string("'"));
    let (integer, double) = (rng.i64(..), (rng.f64() - 0.5) * 10f64.powi(rng.i32(-300..300)));
    let values = [
        (StringValue(text), literal),
        (IntegerValue(integer), integer.to_string()),
        (DoubleValue(double), format!("{double:?}")),
    ];
    let (value, literal) = rng.choice(values).unwrap();
    let (op, after, before) =
        rng.choice([(Equal, "=", "IN"), (LessThan, "<", ">"), (GreaterThanOrEqual, ">=", "<=")]).unwrap();
    let text =
        if rng.bool() { format!("{quoted}{after}{literal}") } else { format!("{literal} {before} {quoted}") };
    (compare(&name, op, value), text)
}

#[test]
fn a_random_filter_is_read_back_and_no_part_of_its_text_panics() {
    for seed in 0..1000 {
        let rng = &mut Rng::with_seed(seed);
        let (filter, text) = random_filter(rng, 3);
        let text = format!("SELECT * FROM K WHERE {text} LIMIT FIRST(@c, 1)");
        assert_eq!(query(&text).filter, Some(filter), "{text}");
        let (start, length) = (rng.usize(..text.len()), rng.usize(..200));
        let cut = text.chars().enumerate().filter(|(place, _)| !(start..start + length).contains(place));
        if let Err(error) = run(&gql(&String::from_iter(cut.map(|(_, it)| it)))) {
            assert!(error.starts_with("the GQL is not valid at line "), "{error}");
        }
    }
}

/// Bug 4733.
#[test]
fn a_space_without_width_is_no_part_of_a_name() {
    for space in ['\u{180e}', '\u{200b}', '\u{2060}', '\u{feff}'] {
        assert!(run(&gql(&format!("SELECT * FROM K{space}"))).is_err(), "{space:?}");
    }
}
