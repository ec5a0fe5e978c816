// One thread's `__transaction_atomic` blocks, run as a Holdfast section.
//
// Loads and stores in the space go to the section. Stores to the process's own memory happen in place, and a log
// undoes them. Beginning a block saves the registers, as setjmp does, and a restart or a cancel jumps back to
// them. So nothing with a destructor may be alive across a call that can fail.
#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>
#include <vector>

#include "holdfast.hpp"

namespace holdfast::plain {

// The largest space. Its addresses are reserved, so none of them is ever the process's own.
inline constexpr std::uint64_t reserved_bytes = std::uint64_t{2} << 40;

inline hf_addr address(const void *pointer) { return reinterpret_cast<hf_addr>(pointer); }
inline bool is_shared(const void *pointer) { return address(pointer) - HF_SPACE_BASE < reserved_bytes; }

// Prints the reason and aborts. Safe in a signal handler.
[[noreturn]] void stop(const char *reason, const char *more = "");
// Reserves the space's addresses, and explains any fault in them.
void guard_space();

// In the order that registers.cpp saves them.
struct Registers {
  std::uintptr_t stack, rbx, rbp, r12, r13, r14, r15, resume_at;
};
// Makes _ITM_beginTransaction return again, with `orders` as its value.
extern "C" [[noreturn]] void holdfast_plain_resume(std::uint32_t orders, const Registers *registers);

// Something to do once a block's fate is known. Either function may be null.
struct Action {
  void (*on_commit)(void *);
  void (*on_undo)(void *);
  void *argument;
};

class Transaction {
 public:
  static void use(hf_space *space);
  // This thread's.
  static Transaction &mine();

  bool is_open() const { return depth_ > 0; }
  std::uint64_t number() const { return number_; }

  // Returns the orders for the compiled code.
  std::uint32_t begin(std::uint32_t properties, const Registers &registers);
  // `escaping`: an exception is leaving the block.
  void commit(bool escaping);
  [[noreturn]] void cancel(bool outermost);
  [[noreturn]] void restart_on_change();

  void announce(Mode mode);
  void throw_if_failed();

  void load(void *into, const void *from, std::size_t len);
  void store(void *to, const void *from, std::size_t len);
  void move(void *to, const void *from, std::size_t len);
  void fill(void *to, int byte, std::size_t len);
  // Call before changing memory in any other way.
  void remember(const void *at, std::size_t len);
  void later(const Action &action) { actions_.push_back(action); }

  void *allocate(std::size_t len, const void *near);
  void deallocate(void *block);
  void *root(const char *name, std::uint64_t tag);
  void set_root(const char *name, const void *to, std::uint64_t tag);

  hf_section *section();
  // Returns only if the status is HF_OK.
  void require(hf_status status);

  // How many handlers inside the block are running, which a jump out of them must end.
  unsigned open_catches = 0;

 private:
  // The start of the outermost block, or of an inner one that may be cancelled by itself.
  struct Checkpoint {
    Registers registers;
    unsigned depth, open_catches, uncaught_exceptions;
    std::size_t changes, actions, frees;
  };
  struct Change {
    void *at;
    std::size_t len;
    bool on_stack;
  };

  bool is_nested() const { return checkpoints_.size() > 1; }
  void finish(hf_status body_status);
  hf_status persist(hf_status failure, bool &again);
  void roll_back(std::size_t checkpoint);
  [[noreturn]] void restart();
  [[noreturn]] void skip(std::size_t checkpoint);
  void end();

  unsigned depth_ = 0;
  std::uint64_t number_ = 0;
  // Begun when the block first touches the space.
  hf_section *section_ = nullptr;
  Mode mode_ = Mode::writing;
  // Whether `atomically` is there to report a failure. A bare block has no way to.
  bool may_fail_ = false;
  std::exception_ptr failure_;

  std::vector<Checkpoint> checkpoints_;
  std::vector<Change> changes_;
  // What each change overwrote, one after another.
  std::vector<unsigned char> old_bytes_;
  std::vector<Action> actions_;
  // A free cannot be undone within a try, so those of a block that may be cancelled wait for the commit.
  std::vector<hf_addr> frees_;
  std::vector<unsigned char> scratch_;
};

}  // namespace holdfast::plain
