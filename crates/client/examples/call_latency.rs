//! The Rust half of `python/tests/benchmark.py`, which prepares the chain and passes its parameters.
//!
//! For each case name on standard input, it makes that call once and prints the elapsed seconds.

use std::error::Error;
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use jonquil_client::{BlockDetail, Client, ClientConfig, Outcome, TransactionSigner};
use jonquil_exchange::{BatchMode, Operation};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Address, Genesis, Height, TransactionId};
use serde::Deserialize;

#[derive(Deserialize)]
struct Parameters {
    genesis: PathBuf,
    endpoint: String,
    trader: Address,
    recipient: Address,
    transaction_id: TransactionId,
    height: Height,
}

async fn run_case(
    name: &str,
    size: u32,
    client: &Client,
    signers: &[TransactionSigner],
    &Parameters { trader, recipient, transaction_id, height, .. }: &Parameters,
) -> Result<(), Box<dyn Error>> {
    let cancel = Operation::Cancel { market: 0, order_id: 1 };
    match name {
        "sign_operation" => {
            let batch = Operation::Batch { mode: BatchMode::PerItem, items: vec![cancel; size as usize] };
            black_box(signers[0].sign_operation(batch, b"")?);
        }
        "submit_transactions" => {
            let mut transactions = Vec::new();
            for signer in signers.iter().cycle().take(size as usize) {
                transactions.push(signer.sign_operation(cancel.clone(), b"")?);
            }
            let outcomes: Vec<_> =
                transactions.into_iter().map(|item| client.submit_transaction(item)).collect();
            for outcome in outcomes {
                assert!(matches!(outcome.await, Outcome::Confirmed(_)));
            }
        }
        "get_status" => drop(client.get_status().await?),
        "get_account" => drop(client.get_account(trader).await?),
        "get_trade_keys" => drop(client.get_trade_keys(trader).await?),
        "get_transaction" => drop(client.get_transaction(transaction_id).await?),
        "get_order_book" => drop(client.get_order_book(0, size).await?),
        "get_open_orders" => drop(client.get_open_orders(trader, None, size).await?),
        "get_account_history" => drop(client.get_account_history(recipient, None, size).await?),
        "get_block" => {
            let detail = if size == 0 { BlockDetail::Header } else { BlockDetail::TransactionIds };
            client.get_block(Some(height), detail).await?;
        }
        "subscribe_book" => {
            let mut stream = client.subscribe_book(0).await?;
            stream.receive_update().await?;
            black_box(stream.get_book(size));
        }
        "subscribe_confirmations" => {
            client.subscribe_confirmations(recipient, Some(height)).await?.receive_update().await?;
        }
        _ => return Err(format!("unknown case {name:?}").into()),
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let parameters: Parameters =
        serde_json::from_str(&std::env::args().nth(1).ok_or("expected parameters")?)?;
    let genesis = Genesis::read_file(&parameters.genesis)?;
    let client = Client::new(&genesis, std::slice::from_ref(&parameters.endpoint), ClientConfig::default())?;
    let build_signer = |index| TransactionSigner::new(derive_account_key(0, index), client.get_chain_id());
    let signers: Vec<_> = (100..200).map(build_signer).collect();
    for line in std::io::stdin().lines() {
        let (name, size): (String, u32) = serde_json::from_str(&line?)?;
        let started_at = Instant::now();
        run_case(&name, size, &client, &signers, &parameters).await?;
        println!("{}", started_at.elapsed().as_secs_f64());
    }
    Ok(())
}
