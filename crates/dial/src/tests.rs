//! In the tests of dials, the resolver and the connections are mocks, and the time is virtual.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::time::Instant;

use super::*;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_DURATION: Duration = Duration::from_millis(1900);
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(5);
const SILENT_PORT: u16 = 1;
const CLOSED_PORT: u16 = 2;
const OPEN_PORT: u16 = 3;
const OTHER_OPEN_PORT: u16 = 4;
const REJECTING_PORT: u16 = 5;

/// Each lookup takes the next duration and ports of `lookups`, and fails if there is no port.
fn build_dialer(lookups: &'static [(Duration, &[u16])]) -> HostDialer {
    let lookup_count = AtomicUsize::new(0);
    let resolver: Resolver = Box::new(move |_| {
        let (duration, ports) = lookups[lookup_count.fetch_add(1, Ordering::Relaxed)];
        Box::pin(async move {
            sleep(duration).await;
            let addresses = ports.iter().map(|port| ([127, 0, 0, 1], *port).into()).collect();
            if ports.is_empty() { Err(ErrorKind::Other.into()) } else { Ok(addresses) }
        })
    });
    HostDialer { resolver, ..HostDialer::new(String::new()) }
}

/// Returns the connected port, and the duration of the dial.
async fn measure_dial(dialer: &HostDialer) -> (Result<u16, ErrorKind>, Duration) {
    let start_attempt = |address: SocketAddr| async move {
        let (duration, result): (_, io::Result<io::Result<u16>>) = match address.port() {
            SILENT_PORT => (ATTEMPT_TIMEOUT, Err(ErrorKind::TimedOut.into())),
            CLOSED_PORT => (Duration::ZERO, Err(ErrorKind::ConnectionRefused.into())),
            REJECTING_PORT => (Duration::ZERO, Ok(Err(ErrorKind::InvalidData.into()))),
            port => (CONNECT_DURATION, Ok(Ok(port))),
        };
        sleep(duration).await;
        result
    };
    let started_at = Instant::now();
    (dialer.race_attempts(start_attempt).await.map_err(|error| error.kind()), started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn slow_lookup_and_dead_addresses_leave_the_whole_timeout_to_the_next_address() {
    let dialer = build_dialer(&[(SLOW_LOOKUP_DURATION, &[SILENT_PORT, CLOSED_PORT, OPEN_PORT, SILENT_PORT])]);
    let expected_duration = SLOW_LOOKUP_DURATION + ATTEMPT_DELAY + CONNECT_DURATION;
    assert_eq!(measure_dial(&dialer).await, (Ok(OPEN_PORT), expected_duration));
}

#[tokio::test(start_paused = true)]
async fn failed_dial_prefers_a_handshake_error_to_the_last_connect_error() {
    let dialer = build_dialer(&[
        (Duration::ZERO, &[]),
        (Duration::ZERO, &[SILENT_PORT, CLOSED_PORT]),
        (Duration::ZERO, &[REJECTING_PORT, CLOSED_PORT]),
    ]);
    assert_eq!(measure_dial(&dialer).await, (Err(ErrorKind::Other), Duration::ZERO));
    assert_eq!(measure_dial(&dialer).await, (Err(ErrorKind::TimedOut), ATTEMPT_TIMEOUT));
    assert_eq!(measure_dial(&dialer).await, (Err(ErrorKind::InvalidData), Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn cached_addresses_are_used_only_while_the_lookup_fails_or_is_slow() {
    let dialer = build_dialer(&[
        (Duration::ZERO, &[OPEN_PORT]),
        (Duration::ZERO, &[]),
        (SLOW_LOOKUP_DURATION, &[OTHER_OPEN_PORT]),
    ]);
    for lookup_wait in [Duration::ZERO, Duration::ZERO, ATTEMPT_DELAY] {
        assert_eq!(measure_dial(&dialer).await, (Ok(OPEN_PORT), lookup_wait + CONNECT_DURATION));
    }
    sleep(SLOW_LOOKUP_DURATION).await;
    assert_eq!(measure_dial(&dialer).await, (Ok(OTHER_OPEN_PORT), CONNECT_DURATION));
}

#[tokio::test(start_paused = true)]
async fn lookup_of_a_cancelled_dial_serves_the_next_dial() {
    let dialer = build_dialer(&[(SLOW_LOOKUP_DURATION, &[OPEN_PORT])]);
    assert!(timeout(ATTEMPT_TIMEOUT, measure_dial(&dialer)).await.is_err());
    let expected_duration = SLOW_LOOKUP_DURATION - ATTEMPT_TIMEOUT + CONNECT_DURATION;
    assert_eq!(measure_dial(&dialer).await, (Ok(OPEN_PORT), expected_duration));
}

#[tokio::test(start_paused = true)]
async fn dials_in_quick_succession_share_one_lookup() {
    let dialer = build_dialer(&[(Duration::ZERO, &[CLOSED_PORT]), (Duration::ZERO, &[OPEN_PORT])]);
    for _ in 0..10 {
        assert_eq!(measure_dial(&dialer).await.0, Err(ErrorKind::ConnectionRefused));
        sleep(LOOKUP_REUSE_DURATION / 10).await;
    }
    assert_eq!(measure_dial(&dialer).await.0, Ok(OPEN_PORT));
}

#[tokio::test]
async fn wildcard_listener_accepts_ipv4() {
    let listener = bind_listener("[::]:0".parse().unwrap()).unwrap();
    let address = SocketAddr::from(([127, 0, 0, 1], listener.local_addr().unwrap().port()));
    let _client = connect_socket(address, Duration::MAX).await.unwrap();
    assert_eq!(listener.accept().await.unwrap().1.ip().to_canonical(), address.ip());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn both_ends_are_established_with_cubic_where_it_is_allowed() {
    let get_algorithm = |socket: socket2::SockRef<'_>| socket.tcp_congestion().unwrap();
    let reference = TcpSocket::new_v4().unwrap();
    let _ = socket2::SockRef::from(&reference).set_tcp_congestion(b"cubic");
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = connect_socket(listener.local_addr().unwrap(), Duration::MAX).await.unwrap();
    for stream in [client, listener.accept().await.unwrap().0] {
        assert_eq!(get_algorithm((&stream).into()), get_algorithm((&reference).into()));
    }
}
