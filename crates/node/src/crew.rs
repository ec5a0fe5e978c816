//! A second thread for the homes that a node leads. `HOLDFAST_CREW` is `sleep` or `spin`; without it there is none.

use holdfast_protocol::node::Shift;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

pub(crate) struct Crew(ThreadPool);

impl Crew {
    pub fn start() -> Option<Crew> {
        let spins = std::env::var("HOLDFAST_CREW").ok()? == "spin";
        let pool = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "crew".into()).build().ok()?;
        if spins {
            pool.spawn(|| {
                loop {
                    rayon_core::yield_now();
                    std::hint::spin_loop();
                }
            });
        }
        Some(Crew(pool))
    }

    /// The caller takes every second shift, and spins until the others are done: sleeping would cost more.
    pub fn work(&self, shifts: Vec<Shift<'_>>) {
        let (done, waiting) = std::sync::mpsc::channel::<()>();
        self.0.in_place_scope(|scope| {
            let (own, others): (Vec<_>, Vec<_>) =
                shifts.into_iter().enumerate().partition(|(nth, _)| nth % 2 == 0);
            scope.spawn(move |_| {
                others.into_iter().for_each(|(_, shift)| shift.work());
                drop(done);
            });
            own.into_iter().for_each(|(_, shift)| shift.work());
            while waiting.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                std::hint::spin_loop();
            }
        });
    }
}
