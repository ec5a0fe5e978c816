//! What a body runs by itself must not commit once for each of its tries.

use std::cell::{Cell, UnsafeCell};
use std::pin::pin;
use std::task::{Context, Waker};

use holdfast::{AsyncSection, block_on};

use super::*;

#[test]
fn no_body_may_run_a_writing_section_a_load_or_a_call() {
    let (_cluster, space) = start();
    let deposit = |section: &mut Section| section.add(at(0), 10);
    let deposit_async = async |section: &mut AsyncSection| section.add(at(0), 10);
    let procedure = space.define("deposit", move |section, (): &()| deposit(section)).unwrap();
    let try_each = || {
        [
            space.run(deposit),
            space.load(deposit),
            procedure.call(at(0), &()),
            block_on(space.run_async(deposit_async)),
            block_on(space.load_async(deposit_async)),
        ]
    };
    let body = || {
        assert!(try_each().iter().all(|result| matches!(result, Err(Error::Invalid(_)))));
        assert_eq!(current(&space, at(0)), 0);
        Ok::<_, Error>(())
    };
    let long = std::time::Duration::from_secs(600);
    space.run(|_| body()).unwrap();
    space.load(|_| body()).unwrap();
    space.run_read_only(|_| body()).unwrap();
    space.run_recent(long, |_| body()).unwrap();
    space.snapshot(long).unwrap().run(|_| body()).unwrap();
    block_on(space.run_async(async |_| body())).unwrap();
    assert!(try_each().iter().all(Result::is_ok));
    assert_eq!(current(&space, at(0)), 50);
}

#[test]
fn a_body_that_waits_or_has_panicked_encloses_nothing() {
    let (_cluster, space) = start();
    let waiting = pin!(space.run_async(async |_| std::future::pending::<Result<()>>().await));
    assert!(waiting.poll(&mut Context::from_waker(Waker::noop())).is_pending());
    space.run(|section| section.add(at(0), 1)).unwrap();
    let panics = || space.run(|_| -> Result<()> { panic!("as the test means it to") });
    assert!(std::panic::catch_unwind(std::panic::AssertUnwindSafe(panics)).is_err());
    space.run(|section| section.add(at(0), 1)).unwrap();
    assert_eq!(current(&space, at(0)), 2);
}

/// With one thread, a body that waits for the pool always takes the job that is queued.
#[test]
fn a_job_that_rayon_runs_while_a_body_waits_is_no_part_of_that_body() {
    let (_cluster, space) = start();
    let deposit = || space.run(|section| section.add(at(0), 10));
    let is_refused = || matches!(deposit(), Err(Error::Invalid(_)));
    let job = || {
        let body = |section: &mut Section| {
            rayon::scope_fifo(|scope| scope.spawn_broadcast(|_, _| ()));
            assert_eq!(rayon::join(is_refused, is_refused), (true, true), "these are the body's own");
            section.add(at(0), 1)
        };
        space.run(body).unwrap();
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.scope(|scope| (0..3).for_each(|_| scope.spawn(|_| job())));
    assert_eq!(current(&space, at(0)), 3);
}

#[test]
fn nor_is_one_that_it_runs_while_a_procedure_waits() {
    let (_cluster, space) = start();
    let body = |section: &mut Section, (): &()| {
        rayon::scope_fifo(|scope| scope.spawn_broadcast(|_, _| ()));
        section.add(at(0), 1)
    };
    let procedure = space.define("wait", body).unwrap();
    let results = std::sync::Mutex::new(Vec::new());
    let job = || {
        let result = procedure.call(at(0), &());
        results.lock().unwrap().push(result);
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.scope(|scope| (0..2).for_each(|_| scope.spawn(|_| job())));
    holdfast_known::known_issue("stolen-job-refused", "a procedure cannot make a call", || {
        assert_eq!(results.into_inner().unwrap(), [Ok(()), Ok(())])
    });
}

/// The scheduler's context and the fiber's, and what the fiber runs.
struct Fiber<'a> {
    contexts: &'a UnsafeCell<[libc::ucontext_t; 2]>,
    work: &'a dyn Fn(),
}

thread_local! {
    static FIBER: Cell<*const Fiber<'static>> = const { Cell::new(std::ptr::null()) };
}

/// Saves this context and resumes the other.
fn switch_from(own: usize) {
    // SAFETY: `beside_fiber` keeps both contexts, and the fiber's stack, until the fiber has ended.
    unsafe {
        let contexts = (*FIBER.get()).contexts.get().cast::<libc::ucontext_t>();
        assert_eq!(libc::swapcontext(contexts.add(own), contexts.add(1 - own)), 0);
    }
}

/// Runs `work` on a fiber until it yields, then `meanwhile`, and then the rest of `work`.
fn beside_fiber<T>(work: &dyn Fn(), meanwhile: impl FnOnce() -> T) -> T {
    extern "C" fn begin() {
        // SAFETY: it was set before the fiber began.
        unsafe { ((*FIBER.get()).work)() }
    }
    let mut stack = vec![0_u8; 4 << 20];
    // SAFETY: a context is plain data.
    let fiber = Fiber { contexts: &UnsafeCell::new(unsafe { std::mem::zeroed() }), work };
    FIBER.set((&raw const fiber).cast());
    // SAFETY: the contexts and the stack stay where they are until this returns.
    unsafe {
        let [scheduler, own] = &mut *fiber.contexts.get();
        libc::getcontext(own);
        (own.uc_stack.ss_sp, own.uc_stack.ss_size) = (stack.as_mut_ptr().cast(), stack.len());
        own.uc_link = scheduler;
        libc::makecontext(own, begin, 0);
    }
    switch_from(0);
    let result = meanwhile();
    switch_from(0);
    result
}

#[test]
fn a_procedure_that_has_yielded_encloses_no_other_fiber() {
    let (_cluster, space) = start();
    let has_yielded = AtomicBool::new(false);
    let inner = space.clone();
    let yield_once = move |section: &mut Section, (): &()| {
        if !has_yielded.swap(true, Ordering::Relaxed) {
            switch_from(1);
        }
        assert!(matches!(inner.begin(), Err(Error::Invalid(_))), "the procedure itself has begun a section");
        section.add(at(0), 1)
    };
    let yielding = space.define("yield", yield_once).unwrap();
    let other = space.define("other", |section, (): &()| section.add(at(PAGE), 1)).unwrap();
    let (written, read, called) = beside_fiber(&|| yielding.call(at(0), &()).unwrap(), || {
        let written = space.run(|section| section.add(at(STRIPE), 1));
        (written, space.run_read_only(|section| get(section, at(STRIPE))), other.call(at(PAGE), &()))
    });
    assert_eq!((written, read), (Ok(()), Ok(1)));
    assert_eq!(current(&space, at(0)), 1);
    holdfast_known::known_issue("call-refuses-other-fibers", "cannot make a call", || called.unwrap());
}
