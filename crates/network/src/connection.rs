//! One established connection: a non-blocking socket, its TLS state, its frames, and the datagrams beside it.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use jonquil_types::LinkTransport;
use tokio::sync::mpsc;

use crate::NetworkCounters;
use crate::datagram::DatagramPath;
use crate::framing::{FrameDecoder, SendQueue, split_frame};
use crate::link_table::LinkSample;
use crate::socket_info::{TcpInfo, read_tcp_info};

/// Plaintext per socket write. It bounds the ciphertext that a blocked connection holds.
const WRITE_QUANTUM_BYTES: usize = 128 << 10;
/// A new connection reports no fallback while its first probes may be in flight.
const FIRST_PROBE_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct Connection {
    pub(crate) socket: mio::net::TcpStream,
    tls: rustls::Connection,
    pub(crate) decoder: FrameDecoder,
    pub(crate) send_queue: SendQueue,
    /// Set if the peer is in another region.
    pub(crate) datagrams: Option<DatagramPath>,
    /// Readiness is edge-triggered, so it is remembered until the socket would block.
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// The peer has closed or reset the connection; reading continues until the socket says so.
    pub(crate) is_closing: bool,
    pub(crate) last_received_at: Instant,
    pub(crate) last_queued_at: Instant,
    established_at: Instant,
    sampled_tcp_info: TcpInfo,
    failure_sender: mpsc::Sender<io::Error>,
}

impl Connection {
    /// `failure_sender` tells the session why the connection ended.
    pub(crate) fn new(
        stream: tokio_rustls::TlsStream<tokio::net::TcpStream>,
        failure_sender: mpsc::Sender<io::Error>,
        open_datagrams: impl FnOnce(&mio::net::TcpStream, &rustls::Connection) -> io::Result<Option<DatagramPath>>,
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
        let socket = mio::net::TcpStream::from_std(socket.into_std()?);
        Ok(Self {
            datagrams: open_datagrams(&socket, &tls)?,
            socket,
            tls,
            decoder: FrameDecoder::default(),
            send_queue: SendQueue::default(),
            is_readable: true,
            is_writable: true,
            is_closing: false,
            last_received_at: Instant::now(),
            last_queued_at: Instant::now(),
            established_at: Instant::now(),
            sampled_tcp_info: TcpInfo::default(),
            failure_sender,
        })
    }

    pub(crate) fn is_dialer(&self) -> bool {
        matches!(self.tls, rustls::Connection::Client(_))
    }

    pub(crate) fn has_unread_input(&self) -> bool {
        self.is_readable || self.datagrams.as_ref().is_some_and(DatagramPath::is_readable)
    }

    /// Performs one read into `buffer`, which all connections share, handles as many bytes of datagrams, and passes on
    /// the completed frames.
    pub(crate) fn read_frames(
        &mut self,
        buffer: &mut [u8],
        now: Instant,
        counters: &NetworkCounters,
        mut handle_frame: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.read_frames(buffer.len(), &mut handle_frame);
        }
        if !self.is_readable {
            return Ok(());
        }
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
            self.decoder.decode_frames(plaintext, |frame| {
                let Some((number, content)) = split_frame(frame) else { return };
                let numbered = number.zip(self.datagrams.as_mut());
                if numbered.is_none_or(|(number, datagrams)| datagrams.link.accept_numbered_frame(number)) {
                    handle_frame(content);
                }
            })?;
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

    pub(crate) fn take_sample(&mut self, now: Instant) -> LinkSample {
        let info = read_tcp_info(&self.socket).unwrap_or(self.sampled_tcp_info);
        let previous = std::mem::replace(&mut self.sampled_tcp_info, info);
        let mut sample =
            LinkSample { transport: LinkTransport::Tcp, round_trip: info.round_trip, ..Default::default() };
        if let Some(path) = &mut self.datagrams {
            if !info.round_trip.is_zero() {
                path.set_tcp_round_trip(info.round_trip);
            }
            let link = &mut path.link;
            sample.counters = link.take_counters();
            if link.is_unreachable() && now - self.established_at > FIRST_PROBE_DURATION {
                sample.transport = LinkTransport::Fallback;
            } else {
                sample.transport = LinkTransport::Datagrams;
                sample.round_trip = link.get_round_trip().unwrap_or(info.round_trip);
            }
        }
        sample.counters.sent_packets += u64::from(info.sent_segments.wrapping_sub(previous.sent_segments));
        sample.counters.lost_packets +=
            u64::from(info.retransmitted_segments.wrapping_sub(previous.retransmitted_segments));
        sample
    }

    pub(crate) fn close_with_error(self, error: io::Error) {
        // Only the first failure of a session is reported.
        let _ = self.failure_sender.try_send(error);
    }
}
