//! Running an executor on a port.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use holdfast_wire::channel::HEARTBEAT;
use holdfast_wire::time::Now;

use super::committing::Purpose;
use super::{Executor, ExecutorConfig, Procedures};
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

fn tell(executor: &mut Executor, port: &mut impl Port) {
    let orders = executor.flush();
    executor.notes.extend((!orders.is_empty()).then_some(Note(News::Orders(orders))));
    executor.notes.drain(..).for_each(|note| port.tell(note));
}

/// Executes calls for the whole cluster until there are none, its epoch or its timeline ends, or the procedures say so. A coordinator
/// serves one executor of each key at a time, and starting another ends the one before. `new_port` makes ports to that coordinator.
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
    let listener = (procedures.key(), shared.new_try());
    let mut executor = Executor::new(shared, epoch, procedures.key(), config, port.now());
    let mut listening: Pending = None;
    let mut tasks: Vec<(Purpose, Pending)> = Vec::new();
    let mut results = Vec::new();
    loop {
        let has_more = executor.work(procedures, || port.now());
        procedures.end_round().await;
        if executor.is_over || procedures.is_dismissed() {
            break;
        }
        executor.set_now(port.now());
        tell(&mut executor, &mut port);
        executor.send_sealed();
        executor.ask_for_stamp();
        for (purpose, task) in executor.tasks.drain(..) {
            tasks.push((purpose, start(new_port(), executor.now + commit_timeout, task)));
        }
        if listening.is_none() {
            listening = start(new_port(), executor.now + HEARTBEAT / 5, Task::Listen(listener));
        }
        let heard = poll_fn(|context| {
            procedures.poll_errands(context);
            let heard = poll(&mut listening, context);
            tasks.retain_mut(|(purpose, task)| {
                results.extend(poll(task, context).map(|result| (*purpose, result)));
                task.is_some()
            });
            let has_news = heard.is_some() || !results.is_empty();
            if has_more || has_news || procedures.is_dismissed() { Poll::Ready(heard) } else { Poll::Pending }
        })
        .await;
        executor.set_now(port.now());
        match heard {
            _ if executor.shared.timeline() != executor.cache.timeline => executor.is_over = true,
            Some(Ok(Done::Events(messages))) => {
                messages.into_iter().for_each(|(home, message)| executor.handle_message(home, message));
            }
            Some(_) => executor.is_over = true,
            None => {}
        }
        results.drain(..).for_each(|(purpose, result)| executor.handle_result(purpose, result));
        if std::mem::take(&mut executor.has_urgent_orders) && !executor.is_over {
            tell(&mut executor, &mut port);
        }
    }
    tasks.iter().for_each(|&(purpose, _)| executor.abandon(purpose));
    executor.end().into_iter().for_each(|note| port.tell(note));
}
