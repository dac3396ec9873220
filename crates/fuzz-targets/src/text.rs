//! Files that users edit. A cluster runs on each accepted genesis and config, so a value that passes
//! validation and panics later is found.

use jonquil_exchange::check_payload;
use jonquil_node::NodeConfig;
use jonquil_types::{Genesis, ValidatorIndex};
use jonquil_workload::trace::TraceReader;

use crate::cluster::Cluster;
use crate::fixture::{ADDRESSES, GENESIS, TRANSACTIONS, build_config};

fn run_cluster(genesis: &Genesis, config: &NodeConfig) -> bool {
    let Some(mut cluster) = Cluster::start_new_chain(genesis, config) else { return false };
    for transaction in &TRANSACTIONS[..35] {
        cluster.submit_transactions(ValidatorIndex(0), vec![transaction.clone()]);
        cluster.run_tick();
    }
    true
}

pub fn run_genesis(input: &[u8]) -> bool {
    let Ok(genesis) = serde_json::from_slice::<Genesis>(input) else { return false };
    assert_eq!(serde_json::from_str::<Genesis>(&serde_json::to_string(&genesis).unwrap()).unwrap(), genesis);
    genesis.check_parameters().is_ok() && run_cluster(&genesis, &build_config())
}

pub fn build_genesis_seeds() -> Vec<Vec<u8>> {
    vec![serde_json::to_vec(&*GENESIS).unwrap()]
}

pub fn run_config(input: &[u8]) -> bool {
    let config = str::from_utf8(input).ok().and_then(|text| NodeConfig::from_toml(text).ok());
    config.is_some_and(|config| run_cluster(&GENESIS, &config))
}

/// The whole file, and each number and duration alone at its extremes, if validation accepts that.
pub fn build_config_seeds() -> Vec<Vec<u8>> {
    let mut config = build_config();
    config.network.peers.insert(ADDRESSES[0], "127.0.0.1:26600".to_owned());
    config.storage.retained_blocks = Some(1);
    let text = toml::to_string(&config).unwrap();
    let (mut seeds, mut section) = (vec![text.clone()], "");
    for line in text.lines() {
        match line.split_once(" = ") {
            Some((key, _)) if section.starts_with("[engine") || section == "[storage]" => {
                let extremes = ["0", "255", "9223372036854775807", "'0s'", "'18446744073709551615s'"];
                seeds.extend(extremes.map(|value| format!("{section}\n{key} = {value}\n")));
            }
            None => section = line,
            Some(_) => {}
        }
    }
    seeds.into_iter().filter(|seed| NodeConfig::from_toml(seed).is_ok()).map(String::into_bytes).collect()
}

/// Each accepted record must be within the header's bounds and yield a valid payload.
pub fn run_trace(input: &[u8]) -> bool {
    let Ok(mut reader) = TraceReader::new(input, "input".to_owned()) else { return false };
    let account_count = reader.get_header().account_count;
    reader.all(|record| {
        let Ok(record) = record else { return false };
        let get_address = |account| {
            assert!(account < account_count && record.account < account_count);
            ADDRESSES[0]
        };
        record.to_payload(get_address).iter().for_each(|payload| check_payload(&payload.to_bytes()).unwrap());
        true
    })
}

pub fn build_trace_seeds() -> Vec<Vec<u8>> {
    let header = r#"{"version":1,"account_count":9,"asset_count":3,"market_count":2,"initial_balance":50}"#;
    let operations = [
        r#""op":"transfer","to":2,"asset":0,"amount":5,"size":4200"#,
        r#""op":"place","market":0,"order_id":1,"side":"buy","price":9,"quantity":2,"time_in_force":"gtc""#,
        r#""op":"replace","market":0,"order_id":1,"price":8,"quantity":2"#,
        r#""op":"cancel","market":1,"order_id":2"#,
        r#""op":"read_account""#,
        r#""op":"read_book","market":0,"depth":5"#,
    ];
    let format_trace =
        |fields| format!("{header}\n{{\"at_us\":1,\"region\":0,\"endpoint\":0,\"account\":1,{fields}}}\n");
    operations.map(|fields| format_trace(fields).into_bytes()).into()
}
