//! Measures the transport alone: two threads on loopback, one echoing what the other sends.
//!
//!     cargo run --release -p holdfast-transport --example echo

use std::thread;
use std::time::{Duration, Instant};

use holdfast_transport::{ClusterFile, Endpoint, Event};
use holdfast_wire::layout::NodeInfo;
use holdfast_wire::message::RootRequest;
use holdfast_wire::{Layout, Message, Peer};

const RUN_TIME: Duration = Duration::from_secs(1);
/// Messages in a round, and bytes in each.
const SHAPES: [(usize, usize); 5] = [(1, 256), (16, 256), (256, 256), (64, 4096), (4, 1 << 20)];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = format!("127.0.0.1:{}", rand::random_range(10_000..30_000));
    let nodes = vec![NodeInfo { address, domain: String::new() }];
    let layout = Layout {
        nodes,
        homes: 1,
        replicas: 1,
        space_bytes: 4096,
        timing: Default::default(),
        cells: Default::default(),
    };
    let cluster = ClusterFile::create(layout)?;
    let node = Endpoint::listen(&cluster, 0)?;
    thread::spawn(|| echo(node));

    let mut endpoint = Endpoint::dial_only(&cluster)?;
    println!("messages   bytes   round trip   MB/s each way   CPU a message, one end");
    for (count, len) in SHAPES {
        let message = Message::ToRoot(RootRequest::Join {
            history: Default::default(),
            name: "x".repeat(len),
            view_version: 1,
            purpose: Default::default(),
        });
        let (start, cpu_before, mut rounds) = (Instant::now(), cpu_time()?, 0);
        while start.elapsed() < RUN_TIME {
            (0..count).for_each(|_| endpoint.send(Peer::Node(0), &message));
            let mut back = 0;
            while back < count {
                endpoint.poll(None, |_| back += 1);
            }
            rounds += 1;
        }
        let (time, cpu) = (start.elapsed(), (cpu_time()? - cpu_before) / (rounds * count) as u32);
        let rate = (rounds * count * len) as f64 / time.as_secs_f64() / 1e6;
        println!("{count:>8} {len:>7} {:>12.1?} {rate:>15.0} {cpu:>15.2?}", time / rounds as u32);
    }
    Ok(())
}

fn echo(mut endpoint: Endpoint) {
    let mut heard = Vec::new();
    loop {
        endpoint.poll(None, |event| heard.push(event));
        for event in heard.drain(..) {
            if let Event::Message(from, message) = event {
                endpoint.send(from, &message);
            }
        }
    }
}

/// The calling thread's, to send a message and to receive one.
fn cpu_time() -> Result<Duration, Box<dyn std::error::Error>> {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(stat.split(' ').next().unwrap_or_default().parse()?))
}
