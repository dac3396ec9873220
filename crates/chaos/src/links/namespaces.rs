//! A network namespace for each node. None has a name, so all of them end with this process.
//!
//! A node reaches its peers through a TUN device, and the clients in this process through a veth pair without delay.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

pub const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
/// The nodes have consecutive addresses in one /16 network.
const FIRST_NODE_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 1);

pub struct NodeNamespace {
    file: File,
    /// A read returns a packet that the node has sent, and a write delivers one to it. Neither blocks.
    pub device: SyncDevice,
}

pub fn get_node_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_NODE_ADDRESS.to_bits() + index as u32)
}

/// The result can exceed the number of nodes.
pub fn get_node_index(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_NODE_ADDRESS.to_bits()) as usize
}

/// Runs `ip` in the namespace of the calling thread, once for each line.
fn run_ip_commands(lines: &str) -> Result<()> {
    for line in lines.lines().map(str::trim) {
        let output =
            Command::new("ip").args(line.split(' ')).output().context("cannot run `ip` of iproute2")?;
        ensure!(output.status.success(), "`ip {line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}

fn enter_new_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace; --links needs root")?;
    run_ip_commands("link set lo up")
}

/// Call it on the main thread, before the process has another.
pub fn enter_client_namespace() -> Result<()> {
    enter_new_namespace()?;
    run_ip_commands(&format!("address add {CLIENT_ADDRESS}/32 dev lo"))
}

impl NodeNamespace {
    /// An `initial_window` of 0 is the kernel's default.
    pub fn create_namespace(index: usize, mtu: u16, initial_window: u16) -> Result<Self> {
        let (address, process_id) = (get_node_address(index), std::process::id());
        let configure_node = move || {
            enter_new_namespace()?;
            let device =
                DeviceBuilder::new().name("peers").build_sync().context("cannot create a TUN device")?;
            device.set_nonblocking(true)?;
            run_ip_commands(&format!(
                "link set peers mtu {mtu} txqueuelen 20000 up
                 address add {address}/32 dev peers
                 route add 10.1.0.0/16 dev peers initcwnd {initial_window} initrwnd {initial_window}
                 link add clients up type veth peer name node{index} netns {process_id}
                 route add {CLIENT_ADDRESS} dev clients"
            ))?;
            anyhow::Ok(Self { file: File::open("/proc/thread-self/ns/net")?, device })
        };
        let namespace = std::thread::spawn(configure_node).join().expect("the set-up does not panic")?;
        run_ip_commands(&format!("link set node{index} up\nroute add {address} dev node{index}"))?;
        Ok(namespace)
    }

    /// Returns the arguments that run the command after them in this namespace.
    pub fn get_command_prefix(&self) -> [String; 2] {
        ["nsenter".into(), format!("--net=/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd())]
    }
}
