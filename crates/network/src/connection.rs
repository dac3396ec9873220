//! One established connection: a non-blocking socket, its TLS state and its frames.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

use crate::NetworkCounters;
use crate::framing::{FrameDecoder, SendQueue};

/// Plaintext per socket write. It bounds the ciphertext that a blocked connection holds.
const WRITE_QUANTUM_BYTES: usize = 128 << 10;

pub(crate) struct Connection {
    pub(crate) socket: mio::net::TcpStream,
    tls: rustls::Connection,
    pub(crate) decoder: FrameDecoder,
    pub(crate) send_queue: SendQueue,
    /// Readiness is edge-triggered, so it is remembered until the socket would block.
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// The peer has closed or reset the connection; reading continues until the socket says so.
    pub(crate) is_closing: bool,
    pub(crate) last_received_at: Instant,
    pub(crate) last_queued_at: Instant,
    failure_sender: mpsc::Sender<io::Error>,
}

impl Connection {
    /// `failure_sender` tells the session why the connection ended.
    pub(crate) fn new(
        stream: tokio_rustls::TlsStream<tokio::net::TcpStream>,
        failure_sender: mpsc::Sender<io::Error>,
    ) -> io::Result<Self> {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            tokio_rustls::TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            tokio_rustls::TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(None);
        Ok(Self {
            socket: mio::net::TcpStream::from_std(socket.into_std()?),
            tls,
            decoder: FrameDecoder::default(),
            send_queue: SendQueue::default(),
            is_readable: true,
            is_writable: true,
            is_closing: false,
            last_received_at: Instant::now(),
            last_queued_at: Instant::now(),
            failure_sender,
        })
    }

    pub(crate) fn set_user_timeout(&self, timeout: Duration) -> io::Result<()> {
        // The kernel takes a signed 32-bit count of milliseconds.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.socket)
            .set_tcp_user_timeout(Some(timeout.min(Duration::from_millis(i32::MAX as u64))))?;
        Ok(())
    }

    /// Performs one read into `buffer`, which all connections share, and passes on the completed frames.
    pub(crate) fn read_frames(
        &mut self,
        buffer: &mut [u8],
        now: Instant,
        counters: &NetworkCounters,
        mut handle_frame: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        // The handshake may have decrypted the first frames together with its own last byte.
        self.decode_plaintext(&mut handle_frame)?;
        let byte_count = match self.socket.read(buffer) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer")),
            Ok(byte_count) => byte_count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        // A short read has drained a stream socket (epoll(7)), which saves the read that would block. mio promises
        // the next event only after `WouldBlock`, so this relies on the kernel, and does not hold on Windows.
        self.is_readable = byte_count == buffer.len() || self.is_closing;
        self.last_received_at = now;
        counters.received_bytes.add_count(byte_count);
        let mut ciphertext = &buffer[..byte_count];
        while !ciphertext.is_empty() {
            self.tls.read_tls(&mut ciphertext)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.decode_plaintext(&mut handle_frame)?;
        }
        Ok(())
    }

    fn decode_plaintext(&mut self, mut handle_frame: impl FnMut(&[u8])) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let plaintext = match reader.fill_buf() {
                Ok([]) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "TLS closed by the peer")),
                Ok(plaintext) => plaintext,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let byte_count = plaintext.len();
            self.decoder.decode_frames(plaintext, &mut handle_frame)?;
            reader.consume(byte_count);
        }
    }

    /// Coalesces the frames due by `now` in `buffer`, which all connections share, and performs one write.
    pub(crate) fn write_frames(
        &mut self,
        buffer: &mut Vec<u8>,
        now: Instant,
        counters: &NetworkCounters,
    ) -> io::Result<()> {
        if !self.tls.wants_write() {
            buffer.clear();
            counters.sent_frames.add_count(self.send_queue.encode_frames(now, WRITE_QUANTUM_BYTES, buffer));
            self.tls.writer().write_all(buffer)?;
        }
        if self.tls.wants_write() {
            counters.socket_writes.add_count(1);
            match self.tls.write_tls(&mut self.socket) {
                Ok(byte_count) => counters.sent_bytes.add_count(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns when `write_frames` has work, or `None` if the queue is empty or the socket is full.
    pub(crate) fn get_next_write_time(&self, now: Instant) -> Option<Instant> {
        match self.is_writable {
            true if self.tls.wants_write() => Some(now),
            true => self.send_queue.get_next_due_time(),
            false => None,
        }
    }

    pub(crate) fn close_with_error(self, error: io::Error) {
        // Only the first failure of a session is reported.
        let _ = self.failure_sender.try_send(error);
    }
}
