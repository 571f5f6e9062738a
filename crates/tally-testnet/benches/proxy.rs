//! Measures the link proxies: the error of their delay, and their throughput and CPU time.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tally_protocol::NodeId;
use tally_testnet::network::{Endpoint, Network, RttRange};

const RTT_MS: u32 = 50;
const STREAM_COUNT: usize = 40;
const STREAM_SIZE: usize = 128 << 20;

/// Returns both ends of a connection through a new proxy.
fn open_connection(network: &Network) -> Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let client = TcpStream::connect(network.add_proxy(
        Endpoint::Clients,
        NodeId(1),
        listener.local_addr()?,
    )?)?;
    Ok((client, listener.accept()?.0))
}

fn measure_delay(network: &Network) -> Result<()> {
    let (mut client, server) = open_connection(network)?;
    thread::spawn(move || std::io::copy(&mut &server, &mut &server));
    let mut errors = Vec::new();
    for index in 0..200 {
        // Vary the phase against the timer's ticks.
        thread::sleep(Duration::from_micros(index * 37 % 1_000));
        let start = Instant::now();
        client.write_all(&[0])?;
        client.read_exact(&mut [0])?;
        errors.push(start.elapsed().as_secs_f64() * 1e3 - f64::from(RTT_MS));
    }
    errors.sort_by(f64::total_cmp);
    let [lowest, median, p99] = [0, 100, 197].map(|index| errors[index]);
    println!(
        "error of a {RTT_MS} ms round trip: min {lowest:+.2}, p50 {median:+.2}, p99 {p99:+.2} ms"
    );
    Ok(())
}

/// Adds the run time in `/proc` of this process's proxy threads.
fn read_proxy_cpu_seconds() -> Result<f64> {
    let mut nanoseconds = 0.0;
    for task in std::fs::read_dir("/proc/self/task")?.flatten() {
        let read_file = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        if read_file("comm").trim() == "proxy" {
            nanoseconds += read_file("schedstat")
                .split(' ')
                .next()
                .unwrap_or("0")
                .parse::<f64>()?;
        }
    }
    Ok(nanoseconds / 1e9)
}

fn measure_throughput(network: &Network) -> Result<()> {
    let connections = (0..STREAM_COUNT)
        .map(|_| open_connection(network))
        .collect::<Result<Vec<_>>>()?;
    let (start, initial_cpu_seconds) = (Instant::now(), read_proxy_cpu_seconds()?);
    let block = &vec![0; 64 << 10];
    thread::scope(|scope| {
        for (mut client, mut server) in connections {
            scope.spawn(move || {
                (0..STREAM_SIZE / block.len()).try_for_each(|_| client.write_all(block))
            });
            scope.spawn(move || {
                let mut buffer = block.clone();
                while server.read(&mut buffer).is_ok_and(|size| size > 0) {}
            });
        }
    });
    let megabytes = (STREAM_COUNT * STREAM_SIZE) as f64 / 1e6;
    let rate = megabytes / start.elapsed().as_secs_f64();
    let efficiency = megabytes / (read_proxy_cpu_seconds()? - initial_cpu_seconds);
    println!("{STREAM_COUNT} streams: {rate:.0} MB/s, {efficiency:.0} MB per proxy CPU second");
    Ok(())
}

fn main() -> Result<()> {
    let network = Network::new(
        1,
        RttRange {
            min_ms: RTT_MS,
            max_ms: RTT_MS,
        },
        None,
        1,
    )?;
    measure_delay(&network)?;
    measure_throughput(&network)
}
