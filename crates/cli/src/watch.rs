//! `holdfast watch`: serves the live page and the cluster's metrics.

use std::net::SocketAddr;

use crate::options::ClusterOption;

const EXAMPLES: &str = "\
Examples:
  holdfast watch --cluster cluster.toml
  ssh -L 7600:localhost:7600 db1 holdfast watch --cluster cluster.toml     from your own machine";

/// Serve a read-only live page of the cluster, and its Prometheus metrics, until Ctrl-C
///
/// The links that it prints hold a token. A monitor sends the one in metrics.token, beside the cluster file.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterOption,
    /// Where to serve; port 0 picks a free one. Nothing is encrypted, so think before you leave loopback
    #[arg(long, default_value = "127.0.0.1:7600", value_name = "IP:PORT")]
    listen: SocketAddr,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    if let Err(error) = holdfast_admin::Surveyor::new(&cluster)?.reach() {
        holdfast_cli::say!("warning: {error}");
    }
    let mut tokens = holdfast_watch::Tokens::beside(&args.cluster.path);
    if let Err(error @ holdfast_watch::TokenError::Unfit(_)) = tokens.read() {
        holdfast_cli::say!("warning: {error}");
    }
    let token = tokens.draw();
    let address = holdfast_watch::watch(&cluster, args.listen, tokens, crate::status::look_at_heap)?;
    crate::announce(format!(
        "Live page: http://{address}/?token={token}\nMetrics:   http://{address}/metrics?token={token}\n"
    ));
    loop {
        std::thread::park();
    }
}
