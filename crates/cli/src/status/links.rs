//! `status --links`: what each endpoint reports about its links to the other validators.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use jonquil_client::Client;
use jonquil_types::LinkStatus;
use serde_json::json;

use super::fetch_status;
use crate::output::{build_row, format_table};
use crate::session::{Session, SessionOptions};

async fn fetch_links(client: Client) -> Result<Vec<LinkStatus>> {
    // This checks the chain, and brings the client to the newest validator set.
    fetch_status(client.clone()).await?;
    Ok(client.get_links().await?)
}

pub(super) async fn print_links(session: &Session, options: &SessionOptions) -> Result<()> {
    let requests =
        (0..options.endpoints.len()).map(|index| fetch_links(session.client.with_endpoint_order(&[index])));
    let results = join_all(requests).await;
    let history = session.client.get_verifier().get_history();
    let validators = history.get_latest().validators.as_slice();
    let (mut values, mut rows, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (endpoint, result) in options.endpoints.iter().zip(results) {
        let links = match result {
            Ok(links) => links,
            Err(error) => {
                values.push(json!({"endpoint": endpoint, "error": error.to_string()}));
                errors.push(format!("{endpoint}: {error}"));
                continue;
            }
        };
        values.push(json!({"endpoint": endpoint, "links": links}));
        for link in links {
            let peer = validators.iter().find(|validator| validator.public_key == link.public_key);
            rows.push(build_row![
                endpoint,
                peer.map_or(link.public_key.to_string(), |peer| peer.name.escape_debug().to_string()),
                peer.map_or("", |peer| &peer.region).escape_debug(),
                link.transport.get_name(),
                format!("{:.1}", link.round_trip_micros as f64 / 1e3),
                format!("{:.2}", 100.0 * link.lost_packets as f64 / link.sent_packets.max(1) as f64),
                link.recovered_frames,
                link.resent_frames,
            ]);
        }
    }
    ensure!(errors.len() < values.len(), "no endpoint answered for this chain:\n{}", errors.join("\n"));
    let header =
        ["endpoint", "peer", "region", "transport", "round trip ms", "loss %", "recovered", "resent"];
    session.print_result(&json!(values), format_table(header, rows) + &errors.join("\n"))
}
