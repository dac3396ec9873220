//! The connections between the router and the model nodes of the randomized tests. Times are in milliseconds.

use std::collections::BTreeMap;

use jonquil_client::routing::{Action, CallId, Event, Reply, Router};
use jonquil_client::{ClientError, ErrorKind};
use jonquil_types::{Height, MonotonicTime, Now, Timestamp};

const REQUEST_TIMEOUT: u64 = 1500;

#[derive(Default)]
pub struct Transport {
    responses: BTreeMap<u64, Vec<Event<()>>>,
    /// The deadline and the transaction count of each unanswered call.
    open_calls: BTreeMap<CallId, (u64, usize)>,
}

pub fn build_now(time: u64) -> Now {
    Now { monotonic: MonotonicTime(time * 1000), wall: Timestamp((1 << 50) + time * 1000) }
}

pub fn build_refusal(kind: ErrorKind) -> Reply<()> {
    Reply::Failed(ClientError::Rpc { endpoint: String::new(), error: kind.with_message("") })
}

/// Answers a request that needs no admission. `height` is `None` for a node that is down.
pub fn build_response(endpoint: usize, height: Option<Height>, request: Action<()>) -> Option<Event<()>> {
    let error = ClientError::Unreachable { endpoint: String::new(), reason: String::new() };
    Some(match request {
        Action::Send { call, transactions, .. } => {
            Event::Replied { call, replies: vec![Reply::Failed(error); transactions.len()] }
        }
        Action::Probe(_) => Event::Probed { endpoint, result: height.ok_or(error) },
        Action::FetchRegion(_) => Event::RegionFetched { endpoint, region: Some(endpoint.to_string()) },
        _ => return None,
    })
}

impl Transport {
    pub fn open_call(&mut self, call: CallId, transaction_count: usize, time: u64) {
        self.open_calls.insert(call, (time + REQUEST_TIMEOUT, transaction_count));
    }

    /// Whether the router gets a reply to `call` that arrives at `time`.
    pub fn is_open(&self, call: CallId, time: u64) -> bool {
        self.open_calls.get(&call).is_some_and(|(deadline, _)| time <= *deadline)
    }

    pub fn schedule_response(&mut self, event: Event<()>, arrival_time: u64) {
        self.responses.entry(arrival_time).or_default().push(event);
    }

    /// Gives `router` the responses and the timeouts of `time`.
    pub fn deliver_events(&mut self, router: &mut Router<()>, time: u64) {
        let now = build_now(time);
        for event in self.responses.remove(&time).unwrap_or_default() {
            if !matches!(&event, Event::Replied { call, .. } if self.open_calls.remove(call).is_none()) {
                router.handle_event(event, now);
            }
        }
        for (call, (_, count)) in self.open_calls.extract_if(.., |_, it| it.0 <= time) {
            let error = ClientError::NoResponse { endpoint: String::new(), reason: String::new() };
            router.handle_event(Event::Replied { call, replies: vec![Reply::Failed(error); count] }, now);
        }
        router.handle_timeout(now.monotonic);
    }
}
