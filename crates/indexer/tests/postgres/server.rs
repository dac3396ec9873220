//! A PostgreSQL server in a temporary directory, which listens only on a Unix socket, and an HTTP client.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Postgres {
    directory: TempDir,
    /// The user and group IDs of `postgres`, if the tests run as root, which the server refuses.
    owner: Option<(u32, u32)>,
    process: Option<Child>,
}

fn read_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Debian keeps the server's programs off the `PATH`.
fn find_program(name: &str) -> PathBuf {
    let directories = fs::read_dir("/usr/lib/postgresql").into_iter().flatten();
    directories.map(|entry| entry.unwrap().path().join("bin").join(name)).max().unwrap_or(name.into())
}

impl Postgres {
    pub fn start_server() -> Self {
        let read_id = |option| read_stdout(Command::new("id").args([option, "postgres"]).output().unwrap());
        let owner =
            geteuid().is_root().then(|| (read_id("-u").parse().unwrap(), read_id("-g").parse().unwrap()));
        let mut server = Self { directory: tempfile::tempdir().unwrap(), owner, process: None };
        std::os::unix::fs::chown(server.directory.path(), owner.map(|it| it.0), owner.map(|it| it.1))
            .unwrap();
        let mut command = server.build_command("initdb");
        command
            .args("--pgdata data --username postgres --auth trust --no-sync --no-locale -E UTF8".split(' '));
        read_stdout(command.output().expect("PostgreSQL is installed"));
        server.restart_server();
        server
    }

    fn build_command(&self, name: &str) -> Command {
        let mut command = Command::new(find_program(name));
        if let Some((user_id, group_id)) = self.owner {
            command.uid(user_id).gid(group_id);
        }
        command.current_dir(self.directory.path());
        command
    }

    pub fn get_url(&self) -> String {
        format!("postgresql://postgres@/postgres?host={}&port=5432", self.directory.path().display())
    }

    /// Starts a server that is not running, and waits until it accepts connections.
    pub fn restart_server(&mut self) {
        let (start_time, log_path) = (Instant::now(), self.directory.path().join("log"));
        while !self
            .build_command("pg_isready")
            .args(["-q", "-d", &self.get_url()])
            .status()
            .unwrap()
            .success()
        {
            // It refuses to start while a killed process still has the shared memory.
            if self.process.as_mut().is_none_or(|process| process.try_wait().unwrap().is_some()) {
                let mut command = self.build_command("postgres");
                // A kill does not lose the page cache. Files as shared memory are deleted with the directory.
                command.args([
                    "-D",
                    "data",
                    "-p",
                    "5432",
                    "-h",
                    "",
                    "-F",
                    "-c",
                    "dynamic_shared_memory_type=mmap",
                ]);
                command.arg("-k").arg(self.directory.path()).stderr(File::create(&log_path).unwrap());
                self.process = Some(command.spawn().unwrap());
            }
            assert!(start_time.elapsed() < START_TIMEOUT, "{}", fs::read_to_string(&log_path).unwrap());
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Sends SIGKILL to the server and to each of its children.
    pub fn kill_server(&mut self) {
        let mut process = self.process.take().unwrap();
        kill_process(Pid::from_child(&process), Signal::STOP).unwrap();
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", process.id())).unwrap();
        for child_id in children.split_whitespace() {
            kill_process(Pid::from_raw(child_id.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
        }
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// Returns one line for each row, whose values are separated by spaces.
    pub fn query_lines(&self, sql: &str) -> Vec<String> {
        let (mut script, mut command) = (tempfile::tempfile().unwrap(), self.build_command("psql"));
        script.write_all(sql.as_bytes()).and_then(|()| script.rewind()).unwrap();
        let output = command
            .args(["-XAtq", "-F", " ", "-v", "ON_ERROR_STOP=1", &self.get_url()])
            .stdin(script)
            .output();
        read_stdout(output.unwrap()).lines().map(String::from).collect()
    }

    pub fn query_count(&self, sql: &str) -> u64 {
        self.query_lines(sql)[0].parse().unwrap()
    }

    /// Checks that the tables agree with each other, and that no block or row is missing or repeated.
    pub fn assert_consistency(&self) {
        for sql in [
            "SELECT FROM blocks HAVING (count(*), count(DISTINCT height), max(height)) <>
                (SELECT height, height, height FROM chain)",
            "SELECT FROM blocks FULL JOIN (SELECT height, count(*) FROM transactions GROUP BY height) counts
                USING (height) WHERE transaction_count IS DISTINCT FROM coalesce(count, 0)",
            "SELECT FROM trades HAVING (count(*), count(DISTINCT id)) <> (SELECT trade_count, trade_count FROM chain)",
            "SELECT FROM orders HAVING (count(*), count(DISTINCT id)) <> (SELECT order_count, order_count FROM chain)",
            "SELECT FROM orders HAVING (sum(filled_quantity), sum(filled_quote_amount)) <>
                (SELECT 2 * sum(quantity), 2 * sum(quote_amount) FROM trades)",
            "SELECT FROM (SELECT balance, sum(amount) OVER (PARTITION BY account, asset ORDER BY time, id)
                FROM balance_changes) sums WHERE balance <> sum",
            "SELECT FROM balances FULL JOIN (SELECT account, asset, sum(amount) FROM balance_changes GROUP BY 1, 2) sums
                USING (account, asset) WHERE balance IS DISTINCT FROM sum",
            "WITH expected AS (
                SELECT market, seconds, date_bin(seconds * interval '1s', time, 'epoch'),
                    (array_agg(price ORDER BY id))[1], max(price), min(price), (array_agg(price ORDER BY id DESC))[1],
                    sum(quantity), sum(quote_amount), count(*)
                FROM trades, unnest(ARRAY[60, 300, 900, 3600, 14400, 86400]) seconds GROUP BY 1, 2, 3)
            (TABLE expected EXCEPT TABLE candles) UNION ALL (TABLE candles EXCEPT TABLE expected)",
        ] {
            assert_eq!(self.query_count(&format!("SELECT count(*) FROM ({sql}) violations")), 0, "{sql}");
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = kill_process(Pid::from_child(&process), Signal::QUIT);
            let _ = process.wait();
        }
    }
}

/// Returns the status and the body of a GET request.
pub fn fetch_path(address: SocketAddr, path: &str) -> std::io::Result<(u16, String)> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").ok_or(std::io::ErrorKind::UnexpectedEof)?;
    Ok((head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned()))
}
