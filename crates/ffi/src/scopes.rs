//! Which section C++'s `->` goes through: that of the newest *scope* on the caller's stack. A scope is a body or a `holdfast::Using`.
//!
//! While a thread's scopes lie within each other, a slot has the answer. Once its fibers have some each, the slot is empty, and each
//! access walks its stack. Fibers may take turns at the same addresses, so each `Using` holds a *mark* of its own. One may be left in
//! bytes that another fiber has not written, so a walk also tells greenlets apart by their starts.
//!
//! All this is here and not in the headers. Those would give each plugin its own, and a compiler may keep the address of a
//! thread's variable while a fiber moves to another thread.

use std::cell::Cell;
use std::ffi::c_void;
use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use holdfast::Greenlet;

/// That of the next thread, which may get the stack of an earlier one.
static FIRST_MARK: AtomicUsize = AtomicUsize::new(0x5c09_e5c0_0000_0000);

/// With no limit on its size, the main thread's stack seems to reach down to the heap, where other fibers have theirs.
const MOST_UNSEEN_BYTES: usize = 1 << 30;

/// A word of a stack, and what it holds while a scope is there.
#[derive(Clone, Copy)]
struct Mark {
    place: usize,
    value: usize,
}

impl Mark {
    /// Only for a place on the caller's stack.
    fn read(place: usize) -> Mark {
        // SAFETY: a stack can be read.
        Mark { place, value: unsafe { (place as *const usize).read_volatile() } }
    }

    /// A frame's last word is its return address. On a machine where it is not, a change there only costs a walk.
    fn of_return(frame_end: usize) -> Mark {
        Mark::read(frame_end - size_of::<usize>())
    }

    fn is_there(&self) -> bool {
        Mark::read(self.place).value == self.value
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Frame {
    end: usize,
    return_address: usize,
}

struct Scope {
    mark: Mark,
    /// The end of the frame that made it.
    frame: usize,
    /// Where that frame returns to.
    caller: Mark,
    /// A little below the start of that frame.
    floor: usize,
    copies: usize,
    /// The mark of the scope that it began within.
    outer: Option<usize>,
    /// The marks of all that its stack seemed to have when it began.
    seen: Vec<usize>,
    /// For a scope in its maker's frame, the rest is not looked for while the thread has no other.
    stack_end: Option<usize>,
    /// Its [`Stack::unseen_end`], if it has a `stack_end`.
    unseen_end: usize,
    /// Its [`Stack::greenlet`], if its stack was walked when it began.
    greenlet: Option<Option<Greenlet>>,
    /// The frame that holds it, unless it lies off the stack.
    owner: Option<Frame>,
    /// Its mark, and the return addresses from there up to the oldest scope. A greenlet may seem to lie within another, by a mark that
    /// it has not written over. If that one goes on first, its next call changes one of these.
    trail: Option<Arc<[Mark]>>,
}

impl Scope {
    /// The callers of a frame do not change while it lasts. So if they hold an older mark that this scope did not see, they are not its own.
    fn is_foreign_to(&self, older: &Scope) -> bool {
        self.owner.is_some_and(|it| older.mark.place >= it.end) && !self.seen.contains(&older.mark.value)
    }
}

/// One thread's, the oldest first. A fiber may end its scope on another thread.
type Scopes = Mutex<Vec<Scope>>;

// None has a destructor, since sections may run while a thread ends.
thread_local! {
    /// No mark is given twice, since copies of one outlast its scope in other greenlets' stacks.
    static NEXT_MARK: Cell<usize> = Cell::new(FIRST_MARK.fetch_add(1 << 44, Ordering::Relaxed));
    static SLOT: Cell<usize> = const { Cell::new(0) };
    /// That of the scope in the slot, if it is an inner one.
    static TRAIL: Cell<Option<ManuallyDrop<Arc<[Mark]>>>> = const { Cell::new(None) };
    static SCOPES: Cell<Option<ManuallyDrop<Arc<Scopes>>>> = const { Cell::new(None) };
}

/// The callers' frames, as far as they have unwind tables, the innermost first.
struct Stack {
    frames: Vec<Frame>,
    /// They may not if they lie on several stacks, as in a signal's handler.
    do_frames_ascend: bool,
    end: usize,
    /// That of the thread's stack, if they stop at a frame of it that has no unwind table. Otherwise `end`.
    unseen_end: usize,
    /// The one whose start they end at.
    greenlet: Option<Greenlet>,
}

impl Stack {
    #[cold]
    fn walk(scopes: &[Scope]) -> Stack {
        let mut frames = Vec::with_capacity(32);
        let greenlet = holdfast::walk_callers(&mut |end, return_address| {
            frames.push(Frame { end, return_address });
            true
        });
        let do_frames_ascend = frames.is_sorted_by_key(|it| it.end);
        let (end, last) = frames.last().map_or((0, 0), |it| (it.end, it.return_address));
        // Among greenlets, an unseen frame may hold another's mark.
        let has_greenlets = greenlet.is_some() || scopes.iter().any(|it| it.greenlet.flatten().is_some());
        let unseen_end = if has_greenlets { None } else { holdfast::end_of_unseen_frames(last) };
        let unseen_end = unseen_end.filter(|it| it.wrapping_sub(end) < MOST_UNSEEN_BYTES).unwrap_or(end);
        Stack { frames, do_frames_ascend, end, unseen_end, greenlet }
    }

    /// The start of the frame that holds this mark, and that frame.
    fn owner(&self, mark: Mark) -> Option<(usize, Frame)> {
        let mut frames = &self.frames[..];
        if self.do_frames_ascend {
            let below = frames.partition_point(|it| it.end <= mark.place);
            frames = frames.get(below.checked_sub(1)?..=below)?;
        }
        let pair = frames.windows(2).find(|pair| (pair[0].end..pair[1].end).contains(&mark.place))?;
        mark.is_there().then_some((pair[0].end, pair[1]))
    }

    fn has(&self, scope: &Scope) -> bool {
        if scope.greenlet.is_some_and(|it| it != self.greenlet) {
            return false;
        }
        let owner = self.owner(scope.mark).map(|it| it.1);
        match (scope.owner, scope.stack_end) {
            // Another fiber's mark may be left in bytes that one of these frames has not written.
            (Some(_), _) => owner == scope.owner || self.has_unseen(scope),
            (None, Some(end)) => end <= self.unseen_end && self.end <= scope.unseen_end,
            (None, None) => owner.is_some() || self.has_unseen(scope),
        }
    }

    /// Whether it lies in a frame beyond the walk's end.
    fn has_unseen(&self, scope: &Scope) -> bool {
        let is_in_frame = scope.owner.is_some() || scope.stack_end.is_none();
        is_in_frame && (self.end..self.unseen_end).contains(&scope.mark.place) && scope.mark.is_there()
    }

    /// A function may follow a pointer before it makes its own `Using`, while another greenlet's mark is still in that place.
    fn newest<'a>(&self, scopes: &'a [Scope]) -> Option<&'a Scope> {
        let mut found = Vec::from_iter(scopes.iter().filter(|it| self.has(it)));
        // On one stack, a scope in a deeper frame is newer. So a newer one above is that of a fiber whose stack is an array there.
        if let Some(deeper) = found.iter().rposition(|it| self.owner(it.mark).is_some()) {
            let newer = found.split_off(deeper);
            found.extend(newer.into_iter().filter(|it| !self.has_unseen(it)));
        }
        // A frame that did not make the first scope may hold its fiber's stack, and that does change.
        let is_callers = |scope: &Scope| {
            scope.stack_end.is_some() || self.owner(scope.mark).is_some_and(|it| it.1.end == scope.frame)
        };
        while let Some(newest) = found.pop() {
            if !found.iter().any(|older| newest.is_foreign_to(older) && is_callers(older)) {
                return Some(newest);
            }
        }
        None
    }

    /// A frame that is much larger than the scope's may be another fiber's, which covers that one. It may also just pass large arguments.
    fn surely_has(&self, scope: &Scope) -> bool {
        self.has(scope) && self.owner(scope.mark).is_none_or(|(start, _)| start >= scope.floor)
    }

    fn trail(&self, mark: Mark, last_frame: usize) -> Arc<[Mark]> {
        let ends = self
            .frames
            .iter()
            .map(|it| it.end)
            .filter(|end| (mark.place + 1..=last_frame.min(self.end - 1)).contains(end));
        std::iter::once(mark).chain(ends.map(Mark::of_return)).collect()
    }

    /// Notes that the scope is one of this stack's.
    fn adopt(&self, scope: &mut Scope) {
        scope.stack_end = Some(self.end);
        scope.unseen_end = self.unseen_end;
        scope.owner = self.owner(scope.mark).map(|it| it.1);
    }

    /// Likewise for a new scope, which cannot be another greenlet's.
    fn begin(&self, scope: &mut Scope) {
        self.adopt(scope);
        scope.greenlet = Some(self.greenlet);
    }
}

/// The newest, if each began within the one before.
fn innermost(scopes: &[Scope]) -> Option<&Scope> {
    let is_nested =
        |pair: &[Scope]| pair[0].stack_end == pair[1].stack_end && pair[1].outer == Some(pair[0].mark.value);
    scopes.last().filter(|_| scopes.windows(2).all(is_nested))
}

/// Brings the slot up to date afterwards.
fn with_own_scopes<T>(work: impl FnOnce(&Arc<Scopes>, &mut Vec<Scope>) -> T) -> T {
    let own = SCOPES.take().map(ManuallyDrop::into_inner).unwrap_or_default();
    let mut scopes = own.lock().unwrap_or_else(PoisonError::into_inner);
    let result = work(&own, &mut scopes);
    // Only a walk tells two greenlets apart for sure.
    let newest = innermost(&scopes).filter(|it| scopes.len() == 1 || it.greenlet.flatten().is_none());
    SLOT.set(newest.map_or(0, |it| it.copies));
    let trail = newest.filter(|_| scopes.len() > 1).and_then(|it| it.trail.clone());
    drop(TRAIL.replace(trail.map(ManuallyDrop::new)).map(ManuallyDrop::into_inner));
    SCOPES.set((!scopes.is_empty()).then(|| ManuallyDrop::new(own.clone())));
    result
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_scope_begin(place: *mut usize, frame: usize, copies: usize) -> *const c_void {
    with_own_scopes(|own, scopes| {
        let mark = Mark { place: place as usize, value: NEXT_MARK.replace(NEXT_MARK.get() + 1) };
        // SAFETY: see the crate's rule.
        unsafe { place.write(mark.value) };
        let floor = (&raw const mark).addr();
        let mut scope = Scope {
            mark,
            frame,
            caller: Mark::of_return(frame),
            floor,
            copies,
            outer: None,
            seen: Vec::new(),
            stack_end: None,
            unseen_end: 0,
            greenlet: None,
            owner: None,
            trail: None,
        };
        if !scopes.is_empty() {
            let stack = Stack::walk(scopes);
            let oldest = &mut scopes[0];
            // To lie in some frame is not enough: a fiber's stack may be an array in it.
            if oldest.stack_end.is_none()
                && stack.owner(oldest.mark).is_some_and(|it| it.1.end == oldest.frame)
                && oldest.caller.is_there()
            {
                stack.adopt(oldest);
            }
            stack.begin(&mut scope);
            let last_frame = oldest.owner.map_or(usize::MAX, |it| it.end);
            scope.trail = scope.owner.map(|_| stack.trail(mark, last_frame));
            scope.seen = scopes.iter().filter(|it| stack.has(it)).map(|it| it.mark.value).collect();
            scope.outer = scopes.iter().rfind(|it| stack.surely_has(it)).map(|it| it.mark.value);
        } else if !(floor..frame).contains(&mark.place) {
            // Its maker may return, and then nothing shows its stack.
            Stack::walk(scopes).begin(&mut scope);
        }
        scopes.push(scope);
        Arc::into_raw(own.clone()).cast()
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_scope_end(scopes: *const c_void, place: *mut usize) {
    // SAFETY: `hf_scope_begin` has made the one, for this one call, and has written to the other.
    let (scopes, mark) = unsafe { (Arc::from_raw(scopes.cast::<Scopes>()), place.replace(0)) };
    scopes.lock().unwrap_or_else(PoisonError::into_inner).retain(|it| it.mark.value != mark);
    with_own_scopes(|_, _| {});
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_scope_find() -> usize {
    let (copies, trail) = (SLOT.get(), TRAIL.take());
    let here = (&raw const trail).addr();
    let is_on_trail =
        trail.as_ref().is_none_or(|marks| marks[0].place > here && marks.iter().all(Mark::is_there));
    TRAIL.set(trail);
    if copies != 0 && is_on_trail { copies } else { find_by_stack() }
}

#[unsafe(no_mangle)]
pub extern "C" fn hf_scope_slot() -> *const c_void {
    SLOT.with(Cell::as_ptr).cast()
}

#[cold]
fn find_by_stack() -> usize {
    with_own_scopes(|_, scopes| {
        let own = if scopes.is_empty() { None } else { Stack::walk(scopes).newest(scopes) };
        // A fiber that has none, such as a generator, uses its thread's.
        own.or(innermost(scopes)).map_or(0, |it| it.copies)
    })
}
