//! A program that sets its time zone or its locale and puts it back. That holds for the whole process, so the test has one of its own.

use std::env;
use std::ffi::CStr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use holdfast::{Addr, Ptr, SPACE_BASE, Section, Space};
use holdfast_testbed::Cluster;

const USUAL: &str = "UTC0";
const OTHER: &str = "JST-9";
const LINE: Addr = Addr(SPACE_BASE);

/// The executor's next run makes this change and undoes it, as another thread of its program might.
static DUE_CHANGE: Mutex<Option<fn()>> = Mutex::new(None);

fn set_zone(zone: &str) {
    // SAFETY: only the first call adds the variable, before there are other threads. The rest replace one pointer, and free nothing.
    unsafe { env::set_var("TZ", zone) };
}

fn set_locale(name: &CStr) {
    // SAFETY: the name is a C string, and the C library keeps every locale that has been set.
    assert!(!unsafe { libc::setlocale(libc::LC_ALL, name.as_ptr()) }.is_null());
}

/// Says whether an executor ran it, and whether it met a change that was undone.
#[allow(clippy::disallowed_methods, reason = "these threads are alive")]
fn count(section: &mut Section, (): &()) -> holdfast::Result<[u8; 2]> {
    let count: u64 = section.load(Ptr::at(LINE))?;
    section.store(Ptr::at(LINE), &(count + 1))?;
    let is_executor = thread::current().name() == Some("holdfast-calls");
    let change = DUE_CHANGE.lock().unwrap().take_if(|_| is_executor);
    let meets_change = change.map(|make| make()).is_some();
    Ok([is_executor, meets_change].map(u8::from))
}

#[test]
fn no_call_counts_that_has_run_in_a_passing_zone() {
    set_zone(USUAL);
    let cluster = Cluster::start(1, 1);
    let space = Space::attach(cluster.cluster_file()).unwrap();
    space.set_timeout(Duration::from_secs(60));
    let procedure = space.define_shared("count", (), count).unwrap();
    let [calls, executed, misled] = [0; 3].map(AtomicU32::new);
    let call_until = |is_enough: &(dyn Fn() -> bool + Sync)| {
        [&calls, &executed].into_iter().for_each(|it| it.store(0, SeqCst));
        let began = Instant::now();
        let work = || {
            while !is_enough() {
                assert!(began.elapsed() < Duration::from_secs(120), "the calls are getting nowhere");
                let [was_executed, met_change] = procedure.call(LINE, &()).unwrap();
                calls.fetch_add(1, SeqCst);
                executed.fetch_add(was_executed.into(), SeqCst);
                misled.fetch_add(met_change.into(), SeqCst);
            }
        };
        thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(work)));
    };

    let call_through = |change: fn()| {
        *DUE_CHANGE.lock().unwrap() = Some(change);
        call_until(&|| DUE_CHANGE.lock().unwrap().is_none());
    };

    call_through(|| [c"C.UTF-8", c"C"].into_iter().for_each(set_locale));
    assert_eq!(misled.load(SeqCst), 0, "a call has run in another locale");

    call_through(|| [OTHER, USUAL].into_iter().for_each(set_zone));
    holdfast_known::known_race("call-sees-passing-zone", "in another zone", || {
        assert_eq!(misled.load(SeqCst), 0, "a call has run in another zone")
    });

    set_zone(OTHER);
    call_until(&|| executed.load(SeqCst) > 0);
    set_zone(USUAL);
    call_until(&|| calls.load(SeqCst) > 500);
    assert_eq!(executed.load(SeqCst), 0, "it still executes, though it has seen its zone come back");
}
