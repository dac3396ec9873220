//! Serves the stub node of the tests, to measure `jonquil load --presign` above the rate of any real node.
//!
//! ```sh
//! cargo run --release --example stub_node -- 127.0.0.1:26601 genesis.json &
//! jonquil load --genesis genesis.json --endpoints 127.0.0.1:26601 --presign --connections 8 --read-rate 0 \
//!     --rate 400000 --duration 2m
//! ```

#[path = "../tests/support/stub_node.rs"]
mod stub_node;

use anyhow::{Result, bail};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, address, genesis_path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected two arguments: the listen address, and the genesis file to write");
    };
    let node = stub_node::StubNode::new(0);
    std::fs::write(genesis_path, serde_json::to_string(&node.genesis)?)?;
    node.serve_listener(tokio::net::TcpListener::bind(address).await?).await
}
