//! The server without sockets, threads or files, for a deterministic simulator. Everything from the JSON of a request
//! to that of its response is the production code. The caller polls the calls inside a Tokio runtime with a paused clock.

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::sync::Arc;

use futures_util::FutureExt;
use jonquil_api::ConnectionOptions;
use jonquil_types::Height;

use crate::connection::Connection;
use crate::dispatch::Dispatcher;
use crate::memory::Json;
use crate::receipts::BlockReceipts;
use crate::request::{Request, Transport};
use crate::service::Service;
use crate::tip::ChainTip;
use crate::{Backend, CommittedBlock, RpcConfig};

thread_local! {
    /// Disk reads then run on the calling thread.
    pub(crate) static IS_SIMULATOR_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub struct SimulatedServer {
    service: Arc<Service>,
    dispatcher: Dispatcher,
}

/// The server's end of a WebSocket.
pub struct SimulatedConnection {
    service: Arc<Service>,
    connection: Arc<Connection>,
}

impl SimulatedServer {
    /// `backend` must always have every block up to its state, with the receipts.
    pub fn new(config: &RpcConfig, backend: Arc<dyn Backend>) -> Self {
        IS_SIMULATOR_THREAD.set(true);
        let tip = Arc::new(ChainTip::new(backend.clone(), config.validator_index.is_some()));
        let service = Arc::new(Service::new(config, backend, tip, Arc::default()));
        let server = Self { dispatcher: Dispatcher::new(Arc::downgrade(&service), Arc::default()), service };
        for height in (1..=server.service.tip.get_dispatched_height().0).map(Height) {
            server.service.blocks.insert_block(&Arc::new(BlockReceipts::new(server.read_block(height))));
        }
        server
    }

    fn read_block(&self, height: Height) -> CommittedBlock {
        self.service.blocks.read_committed_block(height).expect("the backend has every block")
    }

    /// Dispatches the blocks that the state of the backend has applied since the last call.
    pub fn dispatch_blocks(&mut self) {
        let tip = &self.service.tip;
        for height in (tip.get_dispatched_height().0 + 1..=tip.read_state_tip().height.0).map(Height) {
            self.dispatcher.dispatch_block(&self.service, self.read_block(height), true);
        }
    }

    pub fn open_connection(&self, options: ConnectionOptions) -> SimulatedConnection {
        let service = self.service.clone();
        let permit = service.quotas.add_connection(Ipv4Addr::LOCALHOST.into()).expect("loopback is exempt");
        let memory = service.memory.open_account(permit.buffered_bytes.clone(), Default::default());
        let connection = Arc::new(Connection::new(memory, permit));
        connection.set_options(options);
        SimulatedConnection { service, connection }
    }
}

impl SimulatedConnection {
    /// The future queues the response. A stream that the request opens sends nothing.
    pub fn handle_request(&self, text: &str) -> impl Future<Output = ()> + Send + use<> {
        let (service, connection) = (self.service.clone(), self.connection.clone());
        let request = Request::new(Ok(text.as_bytes()), Transport::WebSocket, &connection);
        async move {
            let priority = request.get_priority();
            connection.outbox.push_message(priority, request.run_calls(&service, &connection).await.0);
        }
    }

    /// Returns the queued responses and notifications.
    pub fn take_messages(&self) -> Vec<Vec<u8>> {
        let read_part = |part: &Json| match part {
            Json::Buffered { bytes, .. } => bytes.clone(),
            Json::Windowed(_) => unreachable!("no simulated response is large enough for windows"),
        };
        let frames =
            std::iter::from_fn(|| self.connection.outbox.take_frames().now_or_never().flatten()).flatten();
        frames.map(|frame| frame.message.get_parts().iter().flat_map(read_part).collect()).collect()
    }

    /// Whether the server has closed the connection.
    pub fn is_closed(&self) -> bool {
        self.connection.outbox.is_closed() || self.connection.memory.close_signal.is_cancelled()
    }
}
