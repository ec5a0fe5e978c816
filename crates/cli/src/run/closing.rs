//! The orders that close a run's cluster to writers before its backup, and open it once the next run has accepted the disks.

use holdfast_admin::Operator;
use holdfast_transport::ClusterFile;
use holdfast_wire::view::orders::Step;

/// Returns once nothing more can commit.
pub fn close(file: &ClusterFile) -> anyhow::Result<()> {
    let mut operator = Operator::new(file)?;
    let closed = operator.order_at_once(|_, _| Ok(vec![Step::Close]))?;
    operator.await_view(|view| view.version >= closed.version && view.closing_epochs().next().is_none())?;
    Ok(())
}

/// The order is given whatever the view says, since that may be old just after a start.
pub fn open(file: &ClusterFile) -> anyhow::Result<()> {
    Operator::new(file)?.order_at_once(|_, _| Ok(vec![Step::Open]))?;
    Ok(())
}
