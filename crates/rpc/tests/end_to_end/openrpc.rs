//! Holds `docs/openrpc.json` against a running server.
//!
//! Every method is called with its required parameters, and then with each optional one. A parameter
//! takes its values from `examples` in its schema, or else from `Fixture::list_values`.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{Encoded, ErrorKind};
use jonquil_exchange::{BatchMode, Operation, Side};
use jonquil_types::{BlockTimeline, Height, SignedChange, Timestamp, Transaction};
use parking_lot::Mutex;
use serde_json::{Map, Value, json};

use crate::mock_chain::*;
use crate::protocol::{build_evidence, encode_transaction};
use crate::proxy::RawConnection;
use crate::streams::{build_order, sign_order};
use crate::validator_changes::sign_rotation;

struct Fixture {
    chain: Arc<Chain>,
    node: Node,
    document: Value,
    confirmed: Transaction,
    change: SignedChange,
    /// The instances of each schema.
    samples: Mutex<HashMap<Value, Vec<Value>>>,
}

fn list_elements(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

fn get_name(value: &Value) -> &str {
    value["name"].as_str().unwrap()
}

/// Returns each kind of operation, in an order in which account 0 gets most kinds of receipt.
fn list_operations() -> Vec<Operation> {
    let (key, cancel) = (get_address(7), Operation::Cancel { market: 0, order_id: 99 });
    let build_batch = |mode| Operation::Batch { mode, items: vec![cancel.clone()] };
    vec![
        build_order(1, Side::Buy, 100),
        Operation::build_replacement(0, 1, 90, 1),
        build_batch(BatchMode::PerItem),
        build_batch(BatchMode::AllOrNothing),
        Operation::CancelAll { market: None, from_order_id: 0 },
        build_order(4, Side::Buy, 80),
        Operation::Reduce { market: 0, order_id: 4, quantity: 1 },
        Operation::ScheduleCancel { deadline: None },
        Operation::ScheduleCancel { deadline: Some(Timestamp(1 << 52)) },
        Operation::Mint { to: key, asset: 1, amount: 1 },
        Operation::Burn { asset: 1, amount: 1 },
        Operation::RevokeKey { key },
        Operation::GrantKey { key },
        Operation::GrantAllowance { account: key, limit: 1 },
        Operation::RevokeAllowance { account: key },
        build_transfer(1),
    ]
}

impl Fixture {
    async fn new() -> Self {
        let chain = Chain::new(4);
        let node = chain.start_node().await;
        let sign = |operation| chain.build_signer(0).sign_operation(operation, b"memo").unwrap();
        let mut transactions =
            vec![sign_order(&chain, 1, 3, Side::Sell, 100), sign_order(&chain, 1, 6, Side::Sell, 110)];
        transactions.extend(list_operations().into_iter().map(sign));
        let former = jonquil_exchange::FormerId {
            item_index: 0,
            market: 0,
            order_id: 77,
            signed_before: Default::default(),
        };
        let mut payload =
            jonquil_exchange::Payload::from(Operation::Cancel { market: 0, order_id: 78 }).to_bytes();
        jonquil_exchange::append_former_ids(&mut payload, &[former]);
        let (chain_id, now) = (chain.genesis.compute_chain_id(), Timestamp::read_system_clock());
        transactions.push(jonquil_types::testing::sign_transaction(chain_id, 0, 0, now, &payload));
        let grant = Operation::GrantAllowance { account: get_address(0), limit: 1 };
        transactions.push(chain.build_signer(1).sign_operation(grant, &[]).unwrap());
        transactions.push(
            chain
                .build_signer(0)
                .with_sponsor(get_address(1))
                .sign_operation(build_transfer(1), &[])
                .unwrap(),
        );
        let confirmed = transactions[0].clone();
        chain.commit_block(transactions);
        node.server
            .get_feed()
            .publish_timeline(BlockTimeline { height: Height(1), ..BlockTimeline::default() });
        node.backend.behavior.lock().evidence.push(build_evidence(&chain));
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        let document = connection.call_method("rpc.discover", json!([])).await["result"].take();
        chain.start_producing(Duration::from_millis(50));
        Self { change: sign_rotation(&chain, 4), chain, node, document, confirmed, samples: Mutex::default() }
    }

    fn list_values(&self, parameter: &Value) -> Vec<Value> {
        let schema = &parameter["schema"];
        if let Some(values) = schema.get("examples").or(schema.get("enum")) {
            return list_elements(values).to_vec();
        }
        let (old, new) =
            (encode_transaction(&self.confirmed), encode_transaction(&self.chain.sign_transfer(1)));
        match get_name(parameter) {
            "transaction" => vec![old, new],
            "transactions" => vec![json!([old, new, "AAAA"])],
            "id" => vec![json!(self.confirmed.get_id()), json!("00".repeat(32))],
            "address" => vec![json!(get_address(0))],
            "change" => vec![json!(Encoded::from_value(&self.change))],
            "market" | "sequence" | "fromEpoch" => vec![json!(0)],
            "height" | "minHeight" | "fromHeight" | "limit" | "depth" => vec![json!(1)],
            "knownHeights" => vec![json!([1])],
            "proofOnly" => vec![json!(true)],
            "cursor" => vec![json!("1:2")],
            "orderId" => vec![json!("4"), json!("5")],
            "sponsor" => vec![json!(get_address(1)), json!(get_address(2))],
            "afterOrderId" => vec![json!("1")],
            name => panic!("the schema of the parameter {name} needs `examples`"),
        }
    }

    fn list_parameters<'a>(&'a self, method: &'a Value) -> Vec<&'a Value> {
        let resolve_reference = |parameter: &'a Value| match parameter["$ref"].as_str() {
            Some(reference) => self.document.pointer(&reference[1..]).unwrap(),
            None => parameter,
        };
        list_elements(&method["params"]).iter().map(resolve_reference).collect()
    }

    fn list_requests(&self, method: &Value) -> Vec<Value> {
        let (parameters, mut base) = (self.list_parameters(method), Map::new());
        for parameter in parameters.iter().filter(|parameter| parameter["required"] == true) {
            base.insert(get_name(parameter).into(), self.list_values(parameter).remove(0));
        }
        let mut requests = vec![Value::Object(base.clone())];
        for parameter in parameters {
            for value in self.list_values(parameter) {
                self.record_sample(&parameter["schema"], &value);
                requests.push(Value::Object(base.clone()));
                requests.last_mut().unwrap()[get_name(parameter)] = value;
            }
        }
        if get_name(method) == "subscribeFills" {
            let needs_market = |request: &&mut Value| request.get("address").is_none();
            requests.iter_mut().filter(needs_market).for_each(|request| request["market"] = json!(0));
        }
        requests
    }

    fn record_sample(&self, schema: &Value, instance: &Value) {
        self.samples.lock().entry(schema.clone()).or_default().push(instance.clone());
    }

    /// Compiling a schema blocks the runtime, so this runs after the calls.
    fn validate_samples(&self) {
        for (schema, instances) in &*self.samples.lock() {
            let schema = json!({"allOf": [schema], "components": self.document["components"]});
            let validator = jsonschema::draft7::new(&schema).unwrap();
            if let Some(error) = instances.iter().find_map(|instance| validator.validate(instance).err()) {
                panic!("{} does not match docs/openrpc.json: {error}", error.instance_path());
            }
        }
    }

    /// Reads the response and one notification, and unsubscribes.
    async fn check_request(&self, method: &Value, request: Value) {
        let (name, mut connection) =
            (get_name(method), RawConnection::connect_to(&self.node.get_endpoint()).await);
        let response = connection.call_until_admitted(name, request.clone()).await;
        assert!(response.get("result").is_some(), "{name} with {request}: {response}");
        self.record_sample(&method["result"]["schema"], &response["result"]);
        let Some(expected) = method.get("x-notification") else { return };
        let transactions = json!({"transactions": [encode_transaction(&self.chain.sign_transfer(1))]});
        connection
            .send_json(
                json!({"jsonrpc": "2.0", "id": 2, "method": "sendTransactions", "params": transactions}),
            )
            .await;
        let notification = connection.receive_matching(|message| message.get("method").is_some()).await;
        assert_eq!(notification["method"], expected["method"]);
        self.record_sample(&expected["schema"], &notification["params"]["result"]);
        let call =
            json!({"jsonrpc": "2.0", "id": 3, "method": format!("un{name}"), "params": [response["result"]]});
        connection.send_json(call).await;
        assert_eq!(connection.receive_matching(|message| message["id"] == 3).await["result"], true);
    }

    fn iter_named_methods(&self) -> impl Iterator<Item = &Value> {
        list_elements(&self.document["methods"]).iter().filter(|method| method["paramStructure"] == "by-name")
    }
}

#[tokio::test]
async fn the_document_has_the_methods_parameters_and_errors_of_the_server() {
    let fixture = Fixture::new().await;
    let documented: BTreeSet<_> = list_elements(&fixture.document["methods"]).iter().map(get_name).collect();
    assert_eq!(documented, jonquil_rpc::list_method_names().into_iter().collect());
    assert_eq!(fixture.document["info"]["version"], env!("CARGO_PKG_VERSION"));
    let mut connection = RawConnection::connect_to(&fixture.node.get_endpoint()).await;
    for method in fixture.iter_named_methods() {
        let (name, parameters) = (get_name(method), fixture.list_parameters(method));
        // The error quotes the unknown member, and then each known one.
        let error = connection.call_method(name, json!({"unknown": 0})).await["error"].take();
        fixture.record_sample(&json!({"$ref": "#/components/schemas/Error"}), &error);
        let accepted: BTreeSet<_> =
            error["message"].as_str().unwrap().split('`').skip(3).step_by(2).collect();
        assert_eq!(accepted, parameters.iter().copied().map(get_name).collect(), "{name}");
        for parameter in parameters.iter().filter(|parameter| parameter["required"] == true) {
            let mut request = fixture.list_requests(method).remove(0);
            request.as_object_mut().unwrap().remove(get_name(parameter));
            assert_eq!(connection.call_method(name, request).await["error"]["code"], -32602, "{name}");
        }
    }
    for (name, error) in fixture.document["components"]["errors"].as_object().unwrap() {
        assert_eq!(error["code"], serde_json::from_value::<ErrorKind>(json!(name)).unwrap().get_code());
    }
    let members = &fixture.document["components"]["schemas"]["Error"]["properties"];
    let get_code = |name: &Value| serde_json::from_value::<ErrorKind>(name.clone()).unwrap().get_code();
    let names = list_elements(&members["data"]["properties"]["name"]["enum"]);
    assert_eq!(members["code"]["enum"], Value::from_iter(names.iter().map(get_code)));
    fixture.validate_samples();
}

#[tokio::test]
async fn every_answer_and_notification_matches_its_schema() {
    let fixture = &Fixture::new().await;
    let checks = fixture.iter_named_methods().flat_map(|method| {
        fixture.list_requests(method).into_iter().map(move |request| fixture.check_request(method, request))
    });
    futures_util::future::join_all(checks).await;
    fixture.validate_samples();
}

/// The parser of the OpenRPC project expands every reference, and overflows its stack in a cycle.
#[test]
fn no_schema_refers_to_itself() {
    fn check_references<'a>(document: &'a Value, value: &'a Value, path: &[&'a str]) {
        if let Some(reference) = value["$ref"].as_str() {
            assert!(!path.contains(&reference), "{path:?} refers to {reference}");
            let target = document.pointer(&reference[1..]).unwrap();
            check_references(document, target, &[path, &[reference]].concat());
        }
        let members = value.as_object().into_iter().flat_map(Map::values);
        members
            .chain(value.as_array().into_iter().flatten())
            .for_each(|it| check_references(document, it, path));
    }
    let document = serde_json::from_str(include_str!("../../../../docs/openrpc.json")).unwrap();
    check_references(&document, &document, &[]);
}
