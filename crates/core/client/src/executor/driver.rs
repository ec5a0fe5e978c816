//! Running an executor on a port.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use holdfast_wire::channel::HEARTBEAT;
use holdfast_wire::time::Now;

use super::{Executor, ExecutorConfig, Procedures, Progress};
use crate::port::{self, Done, Failure, News, Note, Port, Task};
use crate::shared::Shared;

type Pending<'a> = Option<Pin<Box<dyn Future<Output = Result<Done, Failure>> + 'a>>>;

fn start<'a>(mut port: impl Port + 'a, deadline: Now, task: Task) -> Pending<'a> {
    Some(Box::pin(async move { port::call(&mut port, deadline, task).await }))
}

fn poll(pending: &mut Pending, context: &mut Context) -> Option<Result<Done, Failure>> {
    let Poll::Ready(result) = pending.as_mut()?.as_mut().poll(context) else { return None };
    *pending = None;
    Some(result)
}

/// Executes calls for the whole cluster until there are none, its epoch ends, or the procedures say so. A coordinator
/// serves one executor at a time, and starting another ends the one before. `new_port` makes ports to that coordinator.
pub async fn execute<P: Port>(
    new_port: impl Fn() -> P,
    shared: Arc<Shared>,
    config: ExecutorConfig,
    procedures: &mut impl Procedures,
) {
    let Some(epoch) = shared.epoch() else { return };
    let mut port = new_port();
    // A failover takes less. A batch that is undecided after this waits for a lost home, and must not hold up the next.
    let commit_timeout = shared.timers.outage * 2;
    let listener = shared.new_try();
    let mut executor = Executor::new(shared, epoch, config, port.now());
    let mut listening: Pending = None;
    let mut task: Pending = None;
    let mut stamping: Pending = None;
    loop {
        let has_more = executor.work(procedures, || port.now());
        procedures.end_round().await;
        if executor.progress == Progress::Over || procedures.is_dismissed() {
            break;
        }
        executor.set_now(port.now());
        let orders = executor.flush();
        executor.notes.extend((!orders.is_empty()).then_some(Note(News::Orders(orders))));
        executor.notes.drain(..).for_each(|note| port.tell(note));
        if let Some(next) = executor.take_task() {
            task = start(new_port(), executor.now + commit_timeout, next);
        }
        if let Some(next) = executor.take_stamp_task() {
            stamping = start(new_port(), executor.now + commit_timeout, next);
        }
        if listening.is_none() {
            listening = start(new_port(), executor.now + HEARTBEAT / 5, Task::Listen(listener));
        }
        let (heard, result, stamp) = poll_fn(|context| {
            procedures.poll_errands(context);
            let news =
                (poll(&mut listening, context), poll(&mut task, context), poll(&mut stamping, context));
            let has_news = !matches!(news, (None, None, None));
            if has_more || has_news || procedures.is_dismissed() { Poll::Ready(news) } else { Poll::Pending }
        })
        .await;
        executor.set_now(port.now());
        match heard {
            Some(Ok(Done::Events(messages))) => {
                messages.into_iter().for_each(|(home, message)| executor.handle_message(home, message));
            }
            Some(_) => break,
            None => {}
        }
        result.into_iter().for_each(|result| executor.handle_result(result));
        stamp.into_iter().for_each(|stamp| executor.handle_stamp(stamp));
    }
    executor.end().into_iter().for_each(|note| port.tell(note));
}
