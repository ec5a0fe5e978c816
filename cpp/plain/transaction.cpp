#include "transaction.hpp"

#include <cxxabi.h>

#include <atomic>
#include <cstring>
#include <string>
#include <thread>

namespace holdfast::plain {
namespace {

// From the transactional memory ABI: what the compiler says of a block, and what it can be told to do.
constexpr std::uint32_t has_instrumented_code = 0x1, has_no_cancel = 0x8;
// The ABI also has an order to restore local variables. GCC's code for that leads nowhere, so we never give it.
constexpr std::uint32_t run_instrumented = 0x1, skip_block = 0x10;

// A bare block rests this long before it asks an unavailable cluster again.
constexpr std::chrono::milliseconds rest{50};
constexpr std::uint32_t longest_watch_ms = 10'000;

std::atomic<hf_space *> the_space{nullptr};

// The C++ ABI's count of this thread's exceptions in flight. A jump out of an unwinding must put it right.
unsigned &uncaught_exceptions() {
  struct Globals {
    void *caught;
    unsigned uncaught;
  };
  return reinterpret_cast<Globals *>(abi::__cxa_get_globals())->uncaught;
}

}  // namespace

void Transaction::use(hf_space *space) { the_space = space; }

Transaction &Transaction::mine() {
  thread_local Transaction transaction;
  return transaction;
}

// ---- A block's life ----

void Transaction::announce(Mode mode) {
  if (is_open()) return;
  mode_ = mode;
  may_fail_ = true;
}

void Transaction::throw_if_failed() {
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

std::uint32_t Transaction::begin(std::uint32_t properties, const Registers &registers) {
  if (!(properties & has_instrumented_code)) stop("a __transaction_relaxed block cannot be undone, so it cannot run");
  if (depth_ == 0) ++number_;
  if (depth_ == 0 || !(properties & has_no_cancel)) {
    checkpoints_.push_back(
        {registers, depth_, open_catches, uncaught_exceptions(), changes_.size(), actions_.size(), frees_.size()});
  }
  ++depth_;
  return run_instrumented;
}

void Transaction::commit(bool escaping) {
  if (depth_ > 1) {
    if (checkpoints_.back().depth == --depth_) checkpoints_.pop_back();
    return;
  }
  for (std::size_t nth = 0; nth < frees_.size() && !escaping; ++nth) require(hf_free(section(), frees_[nth]));
  finish(escaping ? HF_CANCELLED : HF_OK);
  // An action may begin a block of its own.
  const std::vector<Action> actions = std::move(actions_);
  end();
  for (const Action &action : actions) {
    if (action.on_commit) action.on_commit(action.argument);
  }
}

void Transaction::cancel(bool outermost) {
  if (!outermost && is_nested()) skip(checkpoints_.size() - 1);
  finish(HF_CANCELLED);
  skip(0);
}

void Transaction::restart_on_change() {
  for (int changed = 0; !changed;) require(hf_wait_for_change(section(), longest_watch_ms, &changed));
  require(hf_retry(section_));
  restart();
}

hf_section *Transaction::section() {
  if (section_) return section_;
  if (!is_open()) stop("the space was used outside a section; do so inside holdfast::plain::atomically");
  if (!the_space) stop("call holdfast::plain::use(space) before the first section");
  if (hf_begin(the_space, static_cast<unsigned>(mode_), &section_) != HF_OK) stop(hf_last_error());
  return section_;
}

void Transaction::require(hf_status status) {
  if (status != HF_OK) finish(status);
}

// Ends the try. Returns only if it committed, or was cancelled by a body whose reads were current.
void Transaction::finish(hf_status body_status) {
  if (!section_) return;
  int next_begun;
  hf_status status = hf_finish(section_, body_status, &next_begun);
  bool again = next_begun;
  if (!may_fail_) status = persist(status, again);
  if (again) restart();
  if (status == HF_OK || status == HF_CANCELLED) return;
  if (!may_fail_) stop("a __transaction_atomic block failed, which only holdfast::plain::atomically can report: ", hf_last_error());
  try {
    check(status, section_);
  } catch (const Error &) {
    failure_ = std::current_exception();
  }
  skip(0);
}

// A bare block cannot report that the cluster is away, so it waits for it.
hf_status Transaction::persist(hf_status status, bool &again) {
  if (status == HF_UNKNOWN) {
    while ((status = hf_outcome(the_space, hf_id(section_))) == HF_UNAVAILABLE) std::this_thread::sleep_for(rest);
  }
  while (status == HF_UNAVAILABLE || status == HF_CONFLICT || status == HF_FENCED) {
    std::this_thread::sleep_for(rest);
    status = hf_retry(section_);
    again = status == HF_OK;
  }
  return status;
}

void Transaction::restart() {
  roll_back(0);
  depth_ = 1;
  holdfast_plain_resume(run_instrumented, &checkpoints_[0].registers);
}

void Transaction::skip(std::size_t checkpoint) {
  roll_back(checkpoint);
  const Checkpoint start = checkpoints_.back();
  checkpoints_.pop_back();
  depth_ = start.depth;
  if (depth_ == 0) end();
  holdfast_plain_resume(skip_block, &start.registers);
}

// Undoes all since a checkpoint, which becomes the last. Only an inner one needs the space put back by hand.
void Transaction::roll_back(std::size_t checkpoint) {
  checkpoints_.resize(checkpoint + 1);
  const Checkpoint &start = checkpoints_.back();
  for (; changes_.size() > start.changes; changes_.pop_back()) {
    const Change &change = changes_.back();
    const std::size_t from = old_bytes_.size() - change.len;
    if (is_shared(change.at)) {
      // If this fails, so does the try, and the next call finds out.
      if (is_nested()) hf_write(section_, address(change.at), &old_bytes_[from], change.len);
    } else if (!change.on_stack || address(change.at) >= start.registers.stack) {
      // Deeper frames are gone, and this very function may be using their memory.
      std::memcpy(change.at, &old_bytes_[from], change.len);
    }
    old_bytes_.resize(from);
  }
  for (; open_catches > start.open_catches; --open_catches) abi::__cxa_end_catch();
  uncaught_exceptions() = start.uncaught_exceptions;
  for (; actions_.size() > start.actions; actions_.pop_back()) {
    if (actions_.back().on_undo) actions_.back().on_undo(actions_.back().argument);
  }
  frees_.resize(start.frees);
}

void Transaction::end() {
  hf_end(std::exchange(section_, nullptr));
  depth_ = 0;
  mode_ = Mode::writing;
  may_fail_ = false;
  checkpoints_.clear();
  changes_.clear();
  old_bytes_.clear();
  actions_.clear();
  frees_.clear();
}

// ---- Memory ----

void Transaction::load(void *into, const void *from, std::size_t len) {
  if (is_shared(from)) return require(hf_read(section(), address(from), into, len));
  std::memmove(into, from, len);
}

void Transaction::store(void *to, const void *from, std::size_t len) {
  remember(to, len);
  if (is_shared(to)) return require(hf_write(section(), address(to), from, len));
  std::memmove(to, from, len);
}

void Transaction::move(void *to, const void *from, std::size_t len) {
  if (len == 0) return;
  if (is_shared(from)) {
    scratch_.resize(len);
    load(scratch_.data(), from, len);
    from = scratch_.data();
  }
  store(to, from, len);
}

void Transaction::fill(void *to, int byte, std::size_t len) {
  scratch_.assign(len, static_cast<unsigned char>(byte));
  move(to, scratch_.data(), len);
}

void Transaction::remember(const void *at, std::size_t len) {
  if (len == 0 || !is_open() || (is_shared(at) && !is_nested())) return;
  const bool on_stack = address(__builtin_frame_address(0)) <= address(at) && address(at) < checkpoints_[0].registers.stack;
  if (on_stack && address(at) < checkpoints_.back().registers.stack) return;
  const std::size_t from = old_bytes_.size();
  old_bytes_.resize(from + len);
  changes_.push_back({const_cast<void *>(at), len, on_stack});
  load(&old_bytes_[from], at, len);
}

void *Transaction::allocate(std::size_t len, const void *near) {
  hf_addr addr;
  require(hf_alloc(section(), len, address(near), &addr));
  void *const block = reinterpret_cast<void *>(addr);
  const auto undo = [](void *block) {
    if (mine().is_nested()) hf_free(mine().section_, address(block));
  };
  if (is_nested()) later({nullptr, undo, block});
  return block;
}

void Transaction::deallocate(void *block) {
  if (!block) return;
  if (is_nested()) return frees_.push_back(address(block));
  require(hf_free(section(), address(block)));
}

void *Transaction::root(const char *name, std::uint64_t tag) {
  hf_addr addr;
  std::uint64_t stored;
  require(hf_root_get_tagged(section(), name, &addr, &stored));
  if (addr && !holdfast::detail::tags_agree(stored, tag)) {
    finish(HF_CANCELLED);
    if (!may_fail_) stop(holdfast::detail::wrong_type(name).c_str());
    failure_ = std::make_exception_ptr(Invalid(holdfast::detail::wrong_type(name)));
    skip(0);
  }
  return reinterpret_cast<void *>(addr);
}

void Transaction::set_root(const char *name, const void *to, std::uint64_t tag) {
  if (is_nested()) {
    struct OldRoot {
      std::string name;
      hf_addr addr;
      std::uint64_t tag;
    };
    hf_addr old_addr;
    std::uint64_t old_tag;
    require(hf_root_get_tagged(section(), name, &old_addr, &old_tag));
    const auto undo = [](void *argument) {
      const OldRoot *old = static_cast<OldRoot *>(argument);
      if (mine().is_nested()) hf_root_set_tagged(mine().section_, old->name.c_str(), old->addr, old->tag);
      delete old;
    };
    later({[](void *old) { delete static_cast<OldRoot *>(old); }, undo, new OldRoot{name, old_addr, old_tag}});
  }
  require(hf_root_set_tagged(section(), name, address(to), tag));
}

}  // namespace holdfast::plain
