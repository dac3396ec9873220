//! A WebSocket between a client and an endpoint. It delays messages, and loses them only when it ends.

use std::collections::VecDeque;

use jonquil_api::ConnectionOptions;
use jonquil_rpc::simulation::SimulatedConnection;
use jonquil_types::MonotonicTime;

use super::endpoint::Endpoint;
use super::{Context, Tasks};

/// Items leave in the order in which they were added, and not before their time.
pub(super) struct DelayQueue<T>(VecDeque<(MonotonicTime, T)>);

pub(super) struct Link {
    endpoint_index: usize,
    start_count: u32,
    connection: SimulatedConnection,
    pub requests: DelayQueue<String>,
    pub messages: DelayQueue<Vec<u8>>,
    /// The calls that the server is answering.
    pub server_tasks: Tasks,
}

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> DelayQueue<T> {
    pub fn push_item(&mut self, time: MonotonicTime, item: T) {
        self.0.push_back((time, item));
    }

    pub fn pop_item(&mut self, now: MonotonicTime) -> Option<T> {
        self.0.pop_front_if(|(time, _)| *time <= now).map(|(_, item)| item)
    }
}

impl Link {
    pub fn new(endpoint_index: usize, endpoint: &Endpoint) -> Self {
        Self {
            endpoint_index,
            start_count: endpoint.start_count,
            connection: endpoint.server.open_connection(ConnectionOptions::default()),
            requests: DelayQueue::default(),
            messages: DelayQueue::default(),
            server_tasks: Vec::new(),
        }
    }

    /// Returns `None` once the server has closed the connection or stopped.
    pub fn find_endpoint<'a>(&self, endpoints: &'a [Option<Endpoint>]) -> Option<&'a Endpoint> {
        let endpoint = endpoints[self.endpoint_index].as_ref()?;
        (endpoint.start_count == self.start_count && !self.connection.is_closed()).then_some(endpoint)
    }

    pub fn is_served(&self, endpoints: &[Option<Endpoint>]) -> bool {
        self.find_endpoint(endpoints).is_some_and(|endpoint| !endpoint.is_paused)
    }

    pub fn has_unanswered_requests(&self) -> bool {
        !self.requests.0.is_empty() || !self.server_tasks.is_empty()
    }

    /// Passes the arrived requests to the server, and sends its output.
    pub fn run_server_side(&mut self, context: &mut Context<'_>) {
        while let Some(text) = self.requests.pop_item(context.now) {
            self.server_tasks.push(Box::pin(self.connection.handle_request(&text)));
        }
        for message in self.connection.take_messages() {
            self.messages.push_item(context.draw_arrival(), message);
        }
    }
}
