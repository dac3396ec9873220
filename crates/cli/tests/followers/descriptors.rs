//! A node with a low open-file limit.

use std::io::Read;
use std::net::TcpStream;

use jonquil::NodeCommand;

use crate::cluster::Cluster;
use crate::support::{PROGRAM, TIMEOUT};

#[test]
fn refused_connections_leave_descriptors_for_the_storage() {
    const OPEN_FILE_LIMIT: usize = 512;
    let mut cluster = Cluster::new(1, 0);
    let script = format!(r#"ulimit -n {OPEN_FILE_LIMIT} && exec "$0" node "$@""#);
    let arguments = ["-c", &script, PROGRAM].map(Into::into).into();
    cluster.localnet.set_command(0, NodeCommand { program: "sh".into(), arguments });
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(0, "active");
    let connect = |_| TcpStream::connect(&cluster.localnet.get_endpoints()[0]).unwrap();
    let mut streams: Vec<_> = (0..OPEN_FILE_LIMIT).map(connect).collect();
    // The last connection gets its refusal once the node has accepted all others.
    let last_stream = streams.last_mut().unwrap();
    last_stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    last_stream.read_to_end(&mut Vec::new()).unwrap();
    let directory = format!("/proc/{}/fd", cluster.localnet.get_process_id(0).unwrap());
    let descriptor_count = std::fs::read_dir(directory).unwrap().count();
    assert!(descriptor_count < OPEN_FILE_LIMIT * 3 / 4, "{descriptor_count} descriptors are open");
}
