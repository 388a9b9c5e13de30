//! JSON and GQL, as a person with `curl` uses them, at a node and at a gateway.

use std::io::Read;

use flate2::read::{GzEncoder, ZlibEncoder};
use serde_json::{Value, json};

use crate::Running;

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into()
}

/// The status and the JSON of the answer.
fn post(endpoint: &str, method: &str, content_type: &str, body: &str) -> (u16, Value) {
    let url = format!("http://{endpoint}/v1/projects/demo:{method}?$alt=json");
    let mut response = agent().post(url).content_type(content_type).send(body).unwrap();
    assert_eq!(response.headers()["content-type"], "application/json");
    (response.status().as_u16(), serde_json::from_reader(response.body_mut().as_reader()).unwrap())
}

fn use_everything(endpoint: &str, user: &str) {
    let send = |method: &str, body: &str| post(endpoint, method, "application/json; charset=UTF-8", body);
    let call = |method: &str, body: Value| {
        let (status, reply) = send(method, &body.to_string());
        assert_eq!(status, 200, "{reply}");
        reply
    };
    let key =
        |id: i64| json!({"path": [{"kind": "User", "name": user}, {"kind": "Mail", "id": id.to_string()}]});
    let properties =
        |id: i64| json!({"size": {"integerValue": (id % 10).to_string()}, "to": {"stringValue": "é\"\n"}});
    let insert = |id| json!({"insert": {"key": key(id), "properties": properties(id)}});

    // This is large enough to be translated in the background, both ways.
    let transaction = &send("beginTransaction", "").1["transaction"];
    let reply = call(
        "commit",
        json!({"transaction": transaction, "mutations": Vec::from_iter((1..=2000).map(insert))}),
    );
    assert_eq!(reply["mutationResults"].as_array().unwrap().len(), 2000);
    let saved_on_windows =
        format!("\u{feff}{:#}\n", json!({"keys": [key(7), key(2001)]})).replace('\n', "\r\n");
    let reply = send("lookup", &saved_on_windows).1;
    assert_eq!(reply["found"][0]["entity"]["properties"], properties(7));
    assert_eq!(reply["missing"][0]["entity"]["key"]["path"], key(2001)["path"]);

    let source = format!("FROM Mail WHERE __key__ HAS ANCESTOR KEY(User, '{user}') AND size >= @1");
    let gql = |text: String| {
        let bound = json!([{"value": {"integerValue": 5}}]);
        json!({"gqlQuery": {"queryString": text, "allowLiterals": true, "positionalBindings": bound}})
    };
    let reply = call("runQuery", gql(format!("SELECT * {source} ORDER BY size DESC LIMIT 900 OFFSET 1")));
    let results = &reply["batch"]["entityResults"];
    assert_eq!(
        (results.as_array().unwrap().len(), &results[0]["entity"]["key"]["path"]),
        (900, &key(19)["path"])
    );
    // Java's client asks for later batches with the parsed query.
    assert_eq!(&call("runQuery", json!({"query": reply["query"]}))["batch"]["entityResults"], results);
    let sums = gql(format!("SELECT COUNT(*) AS n, SUM(size) AS bytes {source}"));
    let reply = call("runAggregationQuery", sums.clone());
    let expected = json!({"n": {"integerValue": "1000"}, "bytes": {"integerValue": "7000"}});
    assert_eq!(reply["batch"]["aggregationResults"][0]["aggregateProperties"], expected);

    // Bugs 3110 and 4881.
    for encoding in ["gzip", "deflate"] {
        let padded = |bytes| {
            let (text, mut packed) = (sums.to_string() + &" ".repeat(bytes), Vec::new());
            let (text, level) = (text.as_bytes(), flate2::Compression::best());
            match encoding {
                "gzip" => GzEncoder::new(text, level).read_to_end(&mut packed).unwrap(),
                _ => ZlibEncoder::new(text, level).read_to_end(&mut packed).unwrap(),
            };
            packed
        };
        let whole = padded(100);
        let cut = (1..whole.len()).map(|length| whole[..length].to_vec());
        let spoilt = cut.chain([[&whole[..], b"more"].concat()]).map(|body| (body, "cannot be decompressed"));
        let sound = [(padded(0), "7000"), (padded(1 << 20), "7000"), (padded(11 << 20), "too large")];
        for (body, words) in sound.into_iter().chain(spoilt) {
            let request = agent().post(format!("http://{endpoint}/v1/projects/demo:runAggregationQuery"));
            let request = request.header("content-encoding", encoding).content_type("application/json");
            let answer = request.send(&body[..]).unwrap().body_mut().read_to_string().unwrap();
            assert!(answer.contains(words), "{encoding}, {} bytes: {answer}", body.len());
        }
    }

    // Bug 3754.
    let mut many_keys = gql(format!("SELECT * FROM K WHERE a IN ARRAY({}@1)", "KEY(K,1),".repeat(100)));
    many_keys["partitionId"] = json!({"namespaceId": "n".repeat(100_000)});
    let again = json!({"mode": "NON_TRANSACTIONAL", "mutations": [insert(1)]});
    for (method, body, code, status, words) in [
        ("commit", again.to_string(), 409, "ALREADY_EXISTS", "Mail/1"),
        ("runQuery", sums.to_string(), 400, "INVALID_ARGUMENT", "as an aggregation query"),
        ("runQuery", gql("SELECT * FROM".into()).to_string(), 400, "INVALID_ARGUMENT", "column 14"),
        (
            "runQuery",
            gql("SELECT * FROM K WHERE a IN (@1)".into()).to_string(),
            400,
            "INVALID_ARGUMENT",
            "ARRAY(",
        ),
        (
            "runQuery",
            gql("SELECT * FROM __outbox__ LIMIT @1".into()).to_string(),
            400,
            "INVALID_ARGUMENT",
            "queued",
        ),
        ("runQuery", many_keys.to_string(), 400, "INVALID_ARGUMENT", "partitions have more than"),
        ("lookup", r#"{"kyes": []}"#.into(), 400, "INVALID_ARGUMENT", "kyes"),
        (
            "lookup",
            format!(r#"{{"keys": [{}{{}}]}}"#, "{},".repeat(1 << 20)),
            400,
            "INVALID_ARGUMENT",
            "too many values",
        ),
        ("forget", "{}".into(), 501, "UNIMPLEMENTED", "not a method"),
    ] {
        let (found, reply) = send(method, &body);
        assert_eq!(
            (found, &reply["error"]["code"], &reply["error"]["status"]),
            (code, &json!(code), &json!(status))
        );
        assert!(reply["error"]["message"].as_str().unwrap().contains(words), "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn json_and_gql_work_at_nodes_and_gateways() {
    let running = Running::start(|options| options.gateways = true).await;
    let gateways = running.demo.gateways().await.unwrap();
    tokio::task::block_in_place(|| {
        use_everything(&running.nodes[0].endpoint, "ada");
        use_everything(&gateways[0].endpoint, "bob");
        [&running.nodes[0].endpoint, &gateways[0].endpoint].into_iter().for_each(|it| manage_indexes(it));
        // A form on any web page can send this type.
        assert_eq!(post(&running.nodes[0].endpoint, "beginTransaction", "text/plain", "{}").0, 400);
    });
}

fn manage_indexes(endpoint: &str) {
    let send = |method: &str, path: &str, body: Value| {
        let url = format!("http://{endpoint}/v1/projects/demo/indexes{path}");
        let request = ureq::http::Request::builder().method(method).uri(url);
        let request = match body {
            Value::Null => request.body(String::new()),
            body => request.header("content-type", "application/json").body(body.to_string()),
        };
        let mut response = agent().run(request.unwrap()).unwrap();
        serde_json::from_reader::<_, Value>(response.body_mut().as_reader()).unwrap()
    };
    let columns =
        json!([{"name": "to", "direction": "ASCENDING"}, {"name": "size", "direction": "DESCENDING"}]);
    let created = ["A", "B"].map(|kind| {
        let operation =
            send("POST", "", json!({"kind": kind, "ancestor": "ALL_ANCESTORS", "properties": columns}));
        assert_eq!(
            (&operation["done"], &operation["response"]["kind"]),
            (&json!(true), &json!(kind)),
            "{operation}"
        );
        format!("/{}", operation["metadata"]["indexId"].as_str().unwrap())
    });
    let first = send("GET", "?alt=json&pageSize=1", Value::Null);
    let second =
        send("GET", &format!("?pageToken={}", first["nextPageToken"].as_str().unwrap()), Value::Null);
    assert!(second["indexes"].as_array().unwrap().len() == 1 && second["indexes"] != first["indexes"]);
    for path in created {
        assert_eq!(send("GET", &path, Value::Null)["properties"], columns);
        assert_eq!(send("DELETE", &path, Value::Null)["done"], true);
        assert_eq!(send("GET", &path, Value::Null)["error"]["status"], "NOT_FOUND");
    }
    // Any web page can send this.
    assert_eq!(send("POST", "", Value::Null)["error"]["status"], "INVALID_ARGUMENT");
}
