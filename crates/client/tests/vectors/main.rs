//! Holds the files in `vectors/` against this implementation. `vectors/README.md` describes them.
//!
//! `UPDATE_VECTORS=1 cargo test -p jonquil-client --test vectors` rewrites them after a change of format.

mod block_proofs;
mod changes;
mod contents;
mod execution;
mod history;
mod proofs;
mod signing;

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use jonquil_exchange::{Allocation, Parameters, build_genesis_state};
use jonquil_state::State;
use jonquil_types::testing::{build_genesis, derive_account_key};
use jonquil_types::{Address, Genesis, Timestamp};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
const ACCOUNT_COUNT: u64 = 20;

static GENESIS_STATE: LazyLock<State> = LazyLock::new(|| build_state(2));

fn build_state(market_count: u16) -> State {
    let allocate_assets =
        |index| [0, 1].map(|asset| Allocation { address: get_address(index), asset, amount: 1_000_000 });
    let parameters = Parameters { asset_count: 3, market_count, fee: 1, fee_account: get_address(0) };
    build_genesis_state(parameters, (0..ACCOUNT_COUNT).flat_map(allocate_assets).collect()).unwrap()
}

static GENESIS: LazyLock<Genesis> =
    LazyLock::new(|| build_genesis(0, 4, Duration::from_millis(200), GENESIS_STATE.get_root()));

fn get_address(account_index: u64) -> Address {
    derive_account_key(0, account_index).get_public_key()
}

fn parse_member<T: DeserializeOwned>(case: &Value, key: &str) -> T {
    serde_json::from_value(case[key].clone()).unwrap_or_else(|error| panic!("{key} of {case}: {error}"))
}

/// Returns the published file `name`, which must equal `generated`.
fn read_vectors(name: &str, generated: Value) -> Value {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(name);
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{generated:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(
        published == generated,
        "vectors/{name} is outdated. If the format changed on purpose, run \
         UPDATE_VECTORS=1 cargo test -p jonquil-client --test vectors, and then python checks/vectors.py"
    );
    published
}

/// Requires that `verify` returns the member `expected` of each case; `null` means a rejection.
fn check_cases(vectors: &Value, section: &str, verify: impl Fn(&Value) -> Option<Value>) {
    let cases: Vec<Value> = parse_member(vectors, section);
    assert!(cases.iter().any(|case| case["expected"].is_null()), "{section} has no invalid case");
    for case in &cases {
        assert_eq!(json!(verify(case)), case["expected"], "{section}: {}", case["name"]);
    }
}

#[test]
fn genesis_is_current() {
    read_vectors("genesis.json", json!(*GENESIS));
}
