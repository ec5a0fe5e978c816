// What exceptions do to a block.
//
// A section cannot drop a part of its writes, and local memory must agree with the space: an element that has left a local queue for a
// shared one would otherwise be in neither. So an exception that follows a change to the space undoes the whole try, but for itself.
// No exception does that in ordinary C++, so it is refused where the program could tell the difference and has not asked for it.
#include "exceptions.hpp"

#include <algorithm>
#include <memory>
#include <string>

#include "block.hpp"
#include "calls.hpp"
#include "output.hpp"

namespace holdfast::plain {
namespace {

// The most that an atomic operation or an intrinsic writes.
constexpr std::size_t longest_unlogged_write = 64;
constexpr char owns_older_memory[] = "frees or changes memory that is older than the section, or that it shares with an outer variable";

// The library's errors undo everything, and so does the end of a fiber.
bool is_failure(const std::exception_ptr &thrown) try {
  std::rethrow_exception(thrown);
} catch (const Error &) {
  return true;
} catch (const std::bad_alloc &) {
  return true;
} catch (...) {
  return holdfast::detail::is_destroying_fiber();
}

// Its type, and the message of a standard one.
std::string describe(const std::exception_ptr &thrown) {
  const char *const mangled = header_of(object_of(thrown)).type->name();
  const std::unique_ptr<char, void (*)(void *)> name(abi::__cxa_demangle(mangled, nullptr, nullptr, nullptr), std::free);
  const std::string type = name ? name.get() : mangled;
  try {
    std::rethrow_exception(thrown);
  } catch (const std::logic_error &error) {
    return type + " (" + error.std::logic_error::what() + ")";
  } catch (const std::runtime_error &error) {
    return type + " (" + error.std::runtime_error::what() + ")";
  } catch (...) {
    return type;
  }
}

// Whether the pointer at `at` is the end of one of these blocks, as a full vector's is: one of the two words before it leads into that.
// With an allocator that has no headers, it is also the start of the next block.
bool ends_block_of(const Ranges &blocks, const void *at) {
  const auto word = [](const char *place) {
    const char *value;
    std::memcpy(&value, place, sizeof value);
    return value;
  };
  const char *const place = static_cast<const char *>(at), *const end = word(place);
  for (const char *before : {place - sizeof at, place - 2 * sizeof at}) {
    if (blocks.covers(before, sizeof at) && address(word(before)) < address(end) && blocks.covers(word(before), end - word(before))) return true;
  }
  return false;
}

}  // namespace

bool has_visible_destructor(const ExceptionHeader &header) {
  return header.destructor && (find_twin(reinterpret_cast<void *>(header.destructor)) || std::strncmp(header.type->name(), "St", 2) != 0);
}

void run_twin(void (*destructor)(void *), void *exception) {
  reinterpret_cast<void (*)(void *)>(holdfast_plain_twin(reinterpret_cast<void *>(destructor), nullptr, false))(exception);
}

// ---- Handlers ----

void Block::begin_handler() {
  ++handlers_;
  if (!is_for_good()) hold_exception();
}

// The C++ library destroys an exception with the original destructor, which nothing could undo. So we keep a
// reference to each one that is caught, until the try ends. If the try is undone, one that it made never existed: the
// log frees its memory, and the reference is forgotten.
const std::exception_ptr *Block::hold_exception() {
  std::exception_ptr *held = nullptr;
  try {
    log().reserve_action();
    held = new (OwnHeap<std::exception_ptr>().allocate(1)) std::exception_ptr(std::current_exception());
    const auto let_go = delete_from_own_heap<std::exception_ptr>;
    log().add({let_go, log().was_allocated(object_of(*held), 1) ? __libc_free : let_go, held, 0, false, object_of(*held)});
  } catch (const std::bad_alloc &) {
    // Leaving the handler now would run that destructor.
    stop({"a section ran out of memory while it handled an exception"});
  }
  return held;
}

// A handler that throws it again is let be, since the standard containers have those.
void Block::before_swallowing(const void *exception) {
  if (exception != fatal_exception_) return;
  reject("a section caught an exception from an inner section that had changed the space, and that cannot be undone alone. Throw "
         "before the inner section's first change, or catch the exception outside the outermost section");
}

// ---- Keeping the exception that undoes its try ----

// A dry run of its destructor shows what it owns.
void Block::rescue_exception() {
  void *const exception = object_of(*thrown_);
  // An executor leaves the throwing to the caller. What a library or a pure function has thrown is not in the log.
  if (is_executing() || !is_private(exception)) return;

  dry_log_.emplace();
  open(this);
  bool has_thrown = false;
  try {
    if (has_visible_destructor(header_of(exception))) run_twin(header_of(exception).destructor, exception);
  } catch (...) {
    if (!std::current_exception()) refuse_thread_exit();
    hold_exception();
    has_thrown = true;
  }
  if (has_thrown) refuse_exception("throws");

  bool stands_alone = true;
  with_memory([&] {
    OwnVector<Bytes> owned, changed = dry_log_->changed_variables();
    const auto own = [&](const void *block) {
      const Action *const allocation = log_.allocation_of(block);
      if (allocation) owned.push_back({allocation->argument, allocation->block_len});
      else stands_alone = false;
    };
    own(exception);
    for (const Action &action : dry_log_->actions()) {
      if (action.is_free && !dry_log_->was_allocated(action.argument, 1)) own(action.argument);
    }
    end_dry_run();
    stands_alone &= rescue_blocks(exception, owned);
    for (const Bytes &bytes : changed) stands_alone &= rescued_.covers(bytes.start, bytes.len);
  });
  if (!stands_alone) refuse_exception(owns_older_memory);
}

// As after `throw new Error`, an exception may also point to blocks that its handler is to free. No destructor shows what those own,
// so this returns false if they have taken a pointer from an outer variable.
bool Block::rescue_blocks(void *exception, OwnVector<Bytes> owned) {
  const bool is_pointer = header_of(exception).type->__is_pointer_p();
  if (const Action *const target = is_pointer ? log_.allocation_of(*static_cast<void **>(exception)) : nullptr) {
    owned.push_back({target->argument, target->block_len});
  }
  const OwnVector<Bytes> dependants = log_.dependants(owned, UndoLog::Shared::left_out);
  if (log_.has_taken_pointer(dependants) || (is_pointer && log_.has_taken_pointer(owned))) return false;

  for (const Bytes &block : owned) rescued_.add(block.start, block.len);
  // An outer variable that shares a block with what is thrown by pointer is about to revert.
  for (const Bytes &block : is_pointer ? log_.dependants(owned, UndoLog::Shared::included) : dependants) rescued_.add(block.start, block.len);
  return true;
}

void Block::refuse_silent_undoing() {
  if (is_executing()) return;
  bool is_meant = true;
  with_memory([&] { is_meant = may_revert_variables_ || !log_.would_revert_variable(is_pending_output) || is_failure(*thrown_); });
  const auto refuse_it = [&](const char *why) {
    with_memory([&] { throw Invalid("a section threw " + describe(*thrown_) + " after changing the space, so all of it is undone. " + why); });
  };
  if (!is_meant) {
    refuse_it("That has reverted variables outside the section, as no exception does elsewhere. Throw before the first change to the "
              "space, or change those variables outside the section. If they should revert, call plain::undo_on_throw() before the throw");
  }
  for (const auto &[at, pointer] : thrown_pointers_) {
    if (!rescued_.covers(at, sizeof(void *)) || std::memcmp(at, &pointer.value, sizeof(void *)) != 0 || !is_present(at, pointer.row)) continue;
    if (is_undone(pointer.value) && !ends_block_of(rescued_, at)) refuse_it("But the exception has a pointer or a reference to something that the section has made or changed. Give it a copy");
  }
}

// An older object in the space does not count: whoever follows a pointer to it needs a new section, and expects any value.
bool Block::is_undone(const void *at) {
  if (is_shared(at)) return std::any_of(new_blocks_.begin(), new_blocks_.end(), [=](const Bytes &block) { return block.hold(at, 1); });
  bool is_undone = false;
  with_memory([&] { is_undone = !rescued_.overlaps(at, 1) && !log_.was_freed(at) && log_.was_changed(at, 1); });
  return is_undone;
}

void Block::end_dry_run() {
  dry_log_->undo();
  dry_log_.reset();
}

void Block::refuse_exception(const char *deed) {
  with_memory([&] {
    throw Invalid(std::string("a section that throws after changing the space is undone, but its exception could not outlive that: its destructor ") +
                  deed + ". Let the exception hold only copies, or throw before the first change");
  });
  __builtin_unreachable();
}

// It would do its work twice.
void Block::before_pure() {
  if (is_dry_run() && !is_for_good()) refuse_exception("calls a HOLDFAST_PURE function");
}

// Elsewhere such a write vanishes with its block, but a dry run must put it back.
void Block::before_unlogged_write(const void *at) {
  if (!is_dry_run() || is_for_good()) return;
  if (!is_private(at)) refuse_exception(owns_older_memory);
  with_memory([&] {
    const Action *const block = log_.allocation_of(at);
    if (!block) return;
    const std::size_t rest = address(block->argument) + block->block_len - address(at);
    dry_log_->remember(const_cast<void *>(at), nullptr, std::min(rest, longest_unlogged_write));
  });
}

}  // namespace holdfast::plain
