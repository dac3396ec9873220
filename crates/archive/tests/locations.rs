//! `ObjectLocation` on directories, and on servers on loopback.

use std::cell::RefCell;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use jonquil_archive::*;
use jonquil_types::ChainId;

const CONTENT: Bytes = Bytes::from_static(b"content");

fn open_location(address: &str, base_directory: &Path) -> std::io::Result<ObjectLocation> {
    ObjectLocation::new(address, base_directory, ChainId::default(), LocationRuntime::new()?)
}

fn format_address(endpoint: SocketAddr) -> String {
    format!(
        "s3://history?endpoint=http://{endpoint}&access_key_id=key&secret_access_key=Secret0123&token=Token0123"
    )
}

/// Serves each connection with `respond`, which gets the head of its first request.
fn start_server(respond: impl Fn(&str, &mut BufReader<TcpStream>) + Send + 'static) -> ObjectLocation {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let location = open_location(&format_address(listener.local_addr().unwrap()), ".".as_ref()).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let (mut stream, mut head) = (BufReader::new(stream.unwrap()), String::new());
            while stream.read_line(&mut head).is_ok_and(|byte_count| byte_count > 2) {}
            respond(&head, &mut stream);
        }
    });
    location
}

fn write_head(stream: &mut BufReader<TcpStream>, status: u16, body_bytes: usize) {
    let headers = "Connection: close\r\nETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
    write!(stream.get_mut(), "HTTP/1.1 {status} Status\r\n{headers}\r\nContent-Length: {body_bytes}\r\n\r\n")
        .unwrap();
}

#[test]
fn parent_directory_follows_a_symbolic_link() {
    let directory = tempfile::tempdir().unwrap();
    let [home, link, archive, lexical_archive] =
        ["volume/home", "link", "volume/archive", "archive"].map(|name| directory.path().join(name));
    [&home, &archive].into_iter().try_for_each(fs::create_dir_all).unwrap();
    std::os::unix::fs::symlink(&home, &link).unwrap();
    let location = open_location("../archive", &link).unwrap();
    location.write_object("object", CONTENT).unwrap();
    assert!(archive.join(format!("{}/object", ChainId::default())).exists() && !lexical_archive.exists());

    // The layout that earlier versions left.
    fs::rename(&archive, &lexical_archive).unwrap();
    fs::create_dir(&archive).unwrap();
    assert_eq!(location.read_object("object", None).unwrap(), CONTENT);
}

#[test]
fn pinned_location_reads_one_volume_despite_remounts() {
    let directory = tempfile::tempdir().unwrap();
    let [archive, detached, temporary] =
        ["archive", "detached", "temporary"].map(|it| directory.path().join(it));
    [&archive, &detached].into_iter().try_for_each(fs::create_dir).unwrap();
    let swap_directories = || {
        for (source, target) in [(&archive, &temporary), (&detached, &archive), (&temporary, &detached)] {
            fs::rename(source, target).unwrap();
        }
    };
    let location = open_location("archive", directory.path()).unwrap();
    let new_volume = location.pin_volume().unwrap().unwrap();
    new_volume.write_object("blocks/1/object", CONTENT).unwrap();
    let volume = location.pin_volume().unwrap().unwrap();

    swap_directories();
    assert!(location.list_names("blocks").unwrap().is_empty());
    for pinned_location in [new_volume, volume] {
        assert_eq!(pinned_location.list_names("blocks").unwrap(), ["1"]);
        assert_eq!(pinned_location.list_names("blocks/1").unwrap(), ["object"]);
        assert_eq!(pinned_location.read_object("blocks/1/object", None).unwrap(), CONTENT);
        assert_eq!(pinned_location.read_with_short_timeout("blocks/1/object", Some(0..3)).unwrap(), "con");
        let errors = [&*pinned_location, &location].map(|it| it.read_object("other", None).unwrap_err());
        assert_eq!(errors[0].kind(), std::io::ErrorKind::NotFound);
        assert_eq!(errors[0].to_string(), errors[1].to_string());
    }
    let mount_point = location.pin_volume().unwrap().unwrap();

    swap_directories();
    assert_eq!(location.list_names("blocks").unwrap(), ["1"]);
    assert!(mount_point.list_names("blocks").unwrap().is_empty());
    fs::remove_dir_all(&archive).unwrap();
    assert!(location.pin_volume().is_err_and(|error| is_unreachable(&error)));
}

#[test]
fn misplaced_secret_is_refused_and_not_quoted() {
    let options = "endpoint=http://127.0.0.1:1&access_key_id=a&secret_access_key=b";
    for address in [
        format!("s3://key:Secret0123@history?{options}"),
        format!("s3://key:Secret0123/4@history?{options}"),
        format!("s3://key:Secret0123?4@history?{options}"),
        format!("https://key:Secret0123/4@127.0.0.1/history?{options}"),
        format!("s3://history/jonquil&secret_access_key=Secret0123?{options}"),
        format!("s3://history?{options}&secret_access_key:Secret0123"),
        format!("s3://history?{options}&endpoint=http://key:Secret0123@127.0.0.1:1"),
        format!("s3://history?{options}&endpoint=http://127.0.0.1:1?secret_access_key=Secret0123"),
    ] {
        let message = open_location(&address, ".".as_ref()).err().expect(&address).to_string();
        assert!(!message.contains("Secret0123"), "{message}");
    }
    open_location(&format!("s3://history/a@b:c=d?{options}"), ".".as_ref()).unwrap();
}

#[test]
fn token_that_a_server_repeats_is_redacted() {
    let location = start_server(|head, stream| {
        write_head(stream, 403, head.len());
        stream.get_mut().write_all(head.as_bytes()).unwrap();
    });
    let message = location.read_object("object", None).unwrap_err().to_string();
    assert!(message.contains("x-amz-security-token") && !message.contains("Token0123"), "{message}");
}

#[test]
fn transport_error_names_its_cause() {
    let location = start_server(|_, stream| stream.get_mut().write_all(b"no HTTP\r\n\r\n").unwrap());
    let message = location.read_object("object", None).unwrap_err().to_string();
    assert!(message.contains("invalid HTTP version"), "{message}");
}

#[test]
fn refused_read_is_no_unreachable_archive() {
    let location = start_server(|_, stream| write_head(stream, 403, 0));
    assert!(!is_unreachable(&location.read_object("object", None).unwrap_err()));
    assert!(is_unreachable(&location.list_names("blocks").unwrap_err()));
    let closing_location = start_server(|_, _| ());
    assert!(is_unreachable(&closing_location.read_object("object", None).unwrap_err()));
}

#[test]
fn error_response_is_no_damage() {
    for status in [403, 429, 500, 503] {
        let location = start_server(move |_, stream| write_head(stream, status, 0));
        for range in [None, Some(0..1)] {
            let error = location.read_object("object", range).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::ResourceBusy, "{error}");
        }
    }
}

#[test]
fn systemd_unit_may_write_to_the_documented_directory() {
    let (manual, unit) =
        (include_str!("../../../docs/archive.md"), include_str!("../../../deploy/jonquil.service"));
    let directory = manual.split("archives = [\"").nth(1).and_then(|rest| rest.split('"').next()).unwrap();
    assert!(unit.lines().any(|line| line == format!("ReadWritePaths=-{directory}")), "{directory}");
}

#[test]
fn read_that_makes_progress_outlasts_the_timeout() {
    let location = start_server(|_, stream| {
        write_head(stream, 200, 55);
        for _ in 0..55 {
            std::thread::sleep(std::time::Duration::from_millis(100));
            stream.get_mut().write_all(&[1]).unwrap();
        }
    });
    assert_eq!(location.read_object("object.manifest", None).unwrap(), vec![1; 55]);
}

#[test]
fn read_reports_progress_for_each_chunk() {
    let directory = tempfile::tempdir().unwrap();
    let location = open_location(".", directory.path()).unwrap();
    location.write_object("object", vec![0; 1 << 20].into()).unwrap();
    let (sender, reports) = std::sync::mpsc::channel();
    set_progress_handler(move || _ = sender.send(()));
    location.read_object("object", None).unwrap();
    assert_eq!(reports.try_iter().count(), 16);
}

#[test]
fn first_read_after_an_outage_succeeds() {
    let is_paused = Arc::new(AtomicBool::new(true));
    let location = start_server({
        let (is_paused, open_streams) = (is_paused.clone(), RefCell::new(Vec::new()));
        move |_, stream| match is_paused.load(SeqCst) {
            true => open_streams.borrow_mut().push(stream.get_ref().try_clone().unwrap()),
            false => write_head(stream, 200, 0),
        }
    });
    let read_manifest = || location.read_object("object.manifest", None);
    for expected_timeout in ["5s", "500ms"] {
        let message = read_manifest().unwrap_err().to_string();
        assert!(message.ends_with(&format!("no progress within {expected_timeout}")), "{message}");
    }
    // The archiver has other locations to serve.
    for error in
        [location.list_names("blocks").unwrap_err(), location.read_object("object", None).unwrap_err()]
    {
        assert!(error.to_string().ends_with("no progress within 500ms"), "{error}");
    }
    is_paused.store(false, SeqCst);
    read_manifest().unwrap();
}
