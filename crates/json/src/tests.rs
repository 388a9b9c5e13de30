use fastrand::Rng;
use serde_json::{Value, json};

use crate::{Form, pieces, weight};

fn entity(rng: &mut Rng, depth: usize) -> Value {
    let key = json!({"path": [{"kind": "K", "id": rng.i64(1..).to_string()}]});
    let properties = (0..rng.usize(1..4)).map(|_| (format!("\"{}", rng.char(..)), value(rng, depth)));
    json!({"key": key, "properties": Value::from_iter(properties)})
}

fn value(rng: &mut Rng, depth: usize) -> Value {
    match rng.usize(..if depth == 0 { 8 } else { 10 }) {
        0 => json!({"nullValue": null}),
        1 => json!({"booleanValue": rng.bool(), "excludeFromIndexes": true}),
        2 => json!({"integerValue": rng.choice([0, i64::MIN, i64::MAX]).unwrap().to_string(), "meaning": 18}),
        3 => json!({"doubleValue": rng.choice([json!(rng.clone().f64()), json!("NaN"), json!("-Infinity")])}),
        4 => json!({"timestampValue": "0001-01-01T00:00:00.000001Z"}),
        5 => json!({"stringValue": String::from_iter((0..rng.usize(..4)).map(|_| rng.char(..)))}),
        6 => json!({"blobValue": "+/8="}),
        7 => json!({"arrayValue": {}}),
        8 => json!({"entityValue": entity(rng, depth - 1)}),
        _ => json!({"arrayValue": {"values": [value(rng, depth - 1), value(rng, depth - 1)]}}),
    }
}

#[test]
fn a_message_comes_back_the_same_whole_and_in_pieces() {
    let form = Form::of("RunQueryResponse").unwrap();
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let results = [(); 2].map(|()| json!({"entity": entity(rng, 3), "version": "7"}));
        let halves = [
            json!({"batch": {"entityResults": [results[0]]}, "query": {"limit": 0}}),
            json!({"batch": {"entityResults": [results[1]], "moreResults": "NOT_FINISHED"}}),
        ];
        let encoded = halves.map(|half| form.to_protobuf(half.to_string().as_bytes()).unwrap()).concat();
        let expected = json!({"batch": {"entityResults": results, "moreResults": "NOT_FINISHED"}, "query": {"limit": 0}});
        for most in [0, 40, usize::MAX] {
            let mut written = Vec::new();
            pieces::write(&form.0, &encoded, most, &mut written).unwrap();
            assert_eq!(
                String::from_utf8(written).unwrap(),
                expected.to_string(),
                "seed {seed}, pieces of {most}"
            );
        }
    }
}

/// Bug 2632.
#[test]
fn null_may_be_given_by_its_number() {
    let encode = |null: &str| {
        let text = json!({"stringValue": r#"{"nullValue": 0}"#});
        let json = format!(r#"{{"values": [{null}, {text}, {{"integerValue": 0}}]}}"#);
        Form::of("ArrayValue").unwrap().to_protobuf(json.as_bytes())
    };
    for null in [r#"{"nullValue":0}"#, "{\"null_value\" :\n 0 }"] {
        assert_eq!(encode(null).unwrap(), encode(r#"{"nullValue":null}"#).unwrap());
    }
    assert!(encode(r#"{"nullValue":0.5}"#).is_err());
}

#[test]
fn deep_json_is_refused() {
    let deep = r#"{"arrayValue":{"values":["#.repeat(100_000);
    let error = Form::of("Value").unwrap().to_protobuf(deep.as_bytes()).unwrap_err();
    assert!(error.to_string().contains("recursion limit"), "{error}");
}

#[test]
fn only_braces_outside_strings_weigh() {
    assert_eq!(weight(br#"{"a\\":"{\",{"}"#), weight(br#"{"abc":"defgh"}"#));
    assert!(weight(b"[{},{}]") > 1400);
}

/// Bug 3054.
#[test]
fn an_integer_is_exact_or_refused_and_a_double_is_the_nearest() {
    let form = Form::of("Value").unwrap();
    let parse = |field: &str, text: &str| form.to_protobuf(format!(r#"{{"{field}":{text}}}"#).as_bytes());
    let exact = [
        ("12.0", 12),
        ("1e3", 1000),
        ("-0.0", 0),
        ("1200e-2", 12),
        ("9007199254740994.0", (1_i64 << 53) + 2),
    ];
    for (text, integer) in exact.into_iter().chain([("-9223372036854775808", i64::MIN)]) {
        assert_eq!(
            parse("integerValue", text).unwrap(),
            parse("integerValue", &format!("\"{integer}\"")).unwrap()
        );
    }
    let rounded = [
        "9007199254740993.0",
        "9.007199254740993E15",
        "4503599627370497.5",
        "1.00000000000000000001",
        "-9223372036854775809",
        "1e-400",
        "9223372036854775808.0",
    ];
    for text in rounded {
        assert!(parse("integerValue", text).unwrap_err().to_string().contains("rounded"), "{text}");
        let nearest = json!(text.parse::<f64>().unwrap().to_string()).to_string();
        assert_eq!(parse("doubleValue", text).unwrap(), parse("doubleValue", &nearest).unwrap());
        assert!(parse("stringValue", &format!(r#""\":{text}""#)).unwrap().ends_with(text.as_bytes()));
    }
}

/// Bugs 3054 and 4901.
#[test]
fn an_export_keeps_every_bit_of_a_nan() {
    let form = Form::of("Value").unwrap();
    for bits in [0x7ff8_u64 << 48, 0xfff8 << 48, (0x7ff8 << 48) + 1, (0x7ff0 << 48) + 1, u64::MAX] {
        let (encoded, mut written) = ([&[3 << 3 | 1][..], &bits.to_le_bytes()].concat(), Vec::new());
        form.write_exact_json(&encoded, &mut written).unwrap();
        assert_eq!(form.to_exact_protobuf(&written).unwrap(), encoded);
        assert_eq!(form.to_protobuf(&written).is_ok(), bits == 0x7ff8 << 48);

        let nan: Value = serde_json::from_slice(&std::mem::take(&mut written)).unwrap();
        let list = json!({"arrayValue": {"values": [{"doubleValue": "NaN"}, nan, value(&mut Rng::with_seed(bits), 3)]}});
        let properties = json!({"$serde_json::private::RawValue": nan, "doubleValue": nan, "nanBits": list});
        let nested = json!({"entityValue": {"properties": properties}}).to_string();
        form.write_exact_json(&form.to_exact_protobuf(nested.as_bytes()).unwrap(), &mut written).unwrap();
        assert_eq!(String::from_utf8(written).unwrap(), nested);
    }
    for wrong in [
        r#"{"doubleValue":"NaN","nanBits":"3ff0000000000000"}"#,
        r#"{"doubleValue":1,"nanBits":"7ff8000000000001"}"#,
        r#"{"doubleValue":"NaN","nanBits":1}"#,
        r#"{"arrayValue":{"values":[{"doubleValue":"NaN","nanBits":"7ff8000000000001"},{"integerValue":9007199254740993.0}]}}"#,
    ] {
        form.to_exact_protobuf(wrong.as_bytes()).expect_err(wrong);
    }
}
