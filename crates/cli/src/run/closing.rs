//! The orders that close a run's cluster to writers before its backup, and open it once the next run has accepted the disks.

use std::time::{Duration, Instant};

use anyhow::ensure;
use holdfast_admin::Operator;
use holdfast_transport::ClusterFile;
use holdfast_wire::levels::Level;
use holdfast_wire::status::NodeStatus;
use holdfast_wire::view::orders::Step;

use crate::folder::TICK;

const UPGRADE_TIMEOUT: Duration = Duration::from_secs(20);

fn knows_closing(node: &NodeStatus) -> bool {
    node.level.required >= Level::SECOND
}

/// Returns once nothing more can commit.
pub fn close(file: &ClusterFile) -> anyhow::Result<()> {
    let mut operator = Operator::new(file)?;
    upgrade(&mut operator)?;
    let closed = operator.order_at_once(|_, _| Ok(vec![Step::Close]))?;
    operator.await_view(|view| view.version >= closed.version && view.closing_epochs().next().is_none())?;
    Ok(())
}

/// The order is given whatever the view says, since that may be old just after a start.
pub fn open(file: &ClusterFile) -> anyhow::Result<()> {
    let mut operator = Operator::new(file)?;
    if operator.look()?.0.statuses().any(knows_closing) {
        operator.order_at_once(|_, _| Ok(vec![Step::Open]))?;
    }
    Ok(())
}

/// For a cluster that release 0.2 has founded. The nodes that run must refuse that release before they log what it cannot read.
fn upgrade(operator: &mut Operator) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let (survey, status) = operator.look()?;
        if survey.statuses().all(knows_closing) {
            return Ok(());
        }
        ensure!(began.elapsed() < UPGRADE_TIMEOUT, "not every node has noted {}:\n{status}", Level::SECOND);
        if survey.view.level.required < Level::SECOND {
            operator.order_at_once(|_, _| Ok(vec![Step::Require(Level::SECOND)]))?;
        }
        std::thread::sleep(TICK);
    }
}
