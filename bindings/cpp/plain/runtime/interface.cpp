// The functions behind holdfast/plain.hpp. Ordinary code reaches the first kind, and twins reach their stand-ins.
#include "block.hpp"
#include "calls.hpp"

namespace holdfast::plain {
namespace {

[[noreturn]] void stop_outside() {
  stop_section({"the space was used outside a section, or by a HOLDFAST_PURE function; do so inside holdfast::plain::atomically"});
}

Body twin_of(Body body) {
  void *const twin = find_twin(reinterpret_cast<void *>(body));
  if (!twin) stop_section({"a section's body is not instrumented; compile and link with the flags of holdfast-plain, and keep setjmp out of it"});
  return reinterpret_cast<Body>(twin);
}

}  // namespace

void use(const Space &space) {
  guard_space(hf_space_bytes(space.handle()));
  Block::use(space.handle());
  space.on_detach_ = Block::forget;
}

extern "C" {

void holdfast_plain_run(Body body, void *argument, const Access *access) { Block::run(twin_of(body), argument, *access); }

void holdfast_plain_call(Body body, void *argument, Block::Send send, const bool *is_from_executor) {
  Block::make_call(twin_of(body), argument, send, *is_from_executor);
}
bool holdfast_plain_is_calling() noexcept { return Block::calling(); }
hf_status holdfast_plain_run_own_call(hf_section *section) noexcept { return Block::calling()->run_own_call(section); }
hf_status holdfast_plain_execute(hf_section *section, Body body, void *call, std::size_t call_len, const void *closure,
                                 std::size_t closure_len, Block::Reply reply) noexcept {
  void *const twin = find_twin(reinterpret_cast<void *>(body));
  if (!twin) return holdfast::detail::declined;
  return Block::execute(section, reinterpret_cast<Body>(twin), call, {closure, closure_len}, {call, call_len}, reply);
}

bool holdfast_plain_is_shared(hf_addr address) noexcept { return is_shared(reinterpret_cast<void *>(address)); }

void *holdfast_plain_allocate(std::size_t, const void *) noexcept { stop_outside(); }
void *holdfast_plain_root(const char *, GetRoot) noexcept { stop_outside(); }
void holdfast_plain_set_root(const char *, const void *, ChangeRoot) noexcept { stop_outside(); }
void holdfast_plain_restart_on_change() noexcept { stop_outside(); }
void holdfast_plain_set_name(const char *) noexcept { stop_outside(); }
std::int64_t holdfast_plain_borrow(const void *, int) noexcept { stop_outside(); }
bool holdfast_plain_may_borrow(void *) noexcept { stop_outside(); }
void holdfast_plain_after_destruction(const void *, std::size_t) noexcept { stop_outside(); }
void holdfast_plain_reject(const char *) noexcept { stop_outside(); }
void holdfast_plain_operate(hf_status (*)(hf_section *, void *), void *, const bool *) noexcept { stop_outside(); }
void *holdfast_plain_watch(void *, std::size_t) noexcept { stop_outside(); }
void holdfast_plain_before_following_ptr() { throw Invalid(HOLDFAST_PTR_ADVICE); }
// Only an operation calls this, and that is no twin.
void *holdfast_plain_scratch(std::size_t len) noexcept { return Block::current().scratch(len); }

void holdfast_plain_undo_on_throw() noexcept {}
bool holdfast_plain_has_mark(const std::uintptr_t *, std::size_t, std::uintptr_t) noexcept { stop_outside(); }
void holdfast_plain_add_mark(std::uintptr_t *, std::size_t, std::uintptr_t) noexcept { stop_outside(); }

void holdfast_plain_deallocate(void *block) noexcept {
  if (block) stop_outside();
}

void holdfast_plain_prefetch(const void *start, std::size_t) noexcept {
  if (is_shared(start)) stop_outside();
}

void holdfast_plain_add(std::int64_t *counter, std::int64_t delta) noexcept {
  if (is_shared(counter)) stop_outside();
  __builtin_add_overflow(*counter, delta, counter);
}

}  // extern "C"

namespace inside {

static void run(Body body, void *argument, const Access *access) { Block::current().run_nested(twin_of(body), argument, *access); }
static void call(Body body, void *argument, Block::Send, const bool *) { Block::current().run_nested(twin_of(body), argument, Mode::writing); }
static void *allocate(std::size_t len, const void *near) { return Block::current().allocate(len, near); }
static void *root(const char *name, GetRoot get) { return Block::current().root(name, get); }
static void set_root(const char *name, const void *to, ChangeRoot change) { Block::current().set_root(name, to, change); }
static void restart_on_change() { Block::current().restart_on_change(); }
static void set_name(const char *name) { Block::current().set_name(name); }
static void add(std::int64_t *counter, std::int64_t delta) { Block::current().add(counter, delta); }
static std::int64_t borrow(const void *allocator, int change) { return Block::current().count_borrower(allocator, change); }
static bool may_borrow(void *container) { return Block::current().may_borrow(container); }
static void after_destruction(const void *element, std::size_t len) { Block::current().after_destruction(element, len); }
static void before_following_ptr() {}
static bool is_in_space(const void *at) { return is_shared(at); }
static void reject(const char *why) { Block::current().reject(why); }

static void undo_on_throw() { Block::current().undo_on_throw(); }

// The marks fill their array from its start.
static bool has_mark(const std::uintptr_t *marks, std::size_t capacity, std::uintptr_t mark) {
  for (std::size_t nth = 0; nth < capacity && !__atomic_load_n(&marks[capacity - 1], __ATOMIC_RELAXED); ++nth) {
    const std::uintptr_t known = __atomic_load_n(&marks[nth], __ATOMIC_RELAXED);
    if (known == 0 || known == mark) return known == mark;
  }
  return true;
}

static void add_mark(std::uintptr_t *marks, std::size_t capacity, std::uintptr_t mark) {
  for (std::size_t nth = 0; nth < capacity; ++nth) {
    const std::uintptr_t known = __sync_val_compare_and_swap(&marks[nth], 0, mark);
    if (known == 0 || known == mark) return;
  }
}

static void *watch(void *outgoing, std::size_t len) {
  Block::current().watch({outgoing, len});
  return outgoing;
}

static void operate(hf_status (*operation)(hf_section *, void *), void *argument, const bool *has_changed) {
  Block::current().operate(operation, argument, has_changed);
}

static void deallocate(void *block) {
  if (block) Block::current().deallocate(block);
}

static void prefetch(const void *start, std::size_t len) {
  if (is_shared(start)) Block::current().prefetch(start, len);
}

}  // namespace inside

StandIns interface_stand_ins() {
  return {
      {"holdfast_plain_run", inside::run},
      {"holdfast_plain_call", inside::call},
      {"holdfast_plain_allocate", inside::allocate},
      {"holdfast_plain_deallocate", inside::deallocate},
      {"holdfast_plain_root", inside::root},
      {"holdfast_plain_set_root", inside::set_root},
      {"holdfast_plain_restart_on_change", inside::restart_on_change},
      {"holdfast_plain_set_name", inside::set_name},
      {"holdfast_plain_before_following_ptr", inside::before_following_ptr},
      {"holdfast_plain_add", inside::add},
      {"holdfast_plain_prefetch", inside::prefetch},
      {"holdfast_plain_borrow", inside::borrow},
      {"holdfast_plain_may_borrow", inside::may_borrow},
      {"holdfast_plain_after_destruction", inside::after_destruction},
      {"holdfast_plain_is_shared", inside::is_in_space},
      {"holdfast_plain_reject", inside::reject},
      {"holdfast_plain_operate", inside::operate},
      {"holdfast_plain_watch", inside::watch},
      {"holdfast_plain_undo_on_throw", inside::undo_on_throw},
      {"holdfast_plain_has_mark", inside::has_mark},
      {"holdfast_plain_add_mark", inside::add_mark},
  };
}

}  // namespace holdfast::plain
