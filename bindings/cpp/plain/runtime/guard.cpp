// The space's addresses are mapped with no access, so a load or store that bypasses a section faults. The
// handler here says what that means, and passes every other fault on.
#include "guard.hpp"

#include <link.h>
#include <signal.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <holdfast.hpp>
#include <mutex>

#include "block.hpp"
#include "forks.hpp"

// In libholdfast.so, for this runtime alone.
extern "C" int holdfast_reserve_addresses(std::size_t len);

namespace holdfast::plain {
namespace {

struct sigaction earlier_handler;

void print(const char *text) { [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, text, std::strlen(text)); }

void on_fault(int signal, siginfo_t *fault, void *context) {
  if (is_shared(fault->si_addr)) {
    char where[] = "0x000000000000";
    hf_addr rest = address(fault->si_addr);
    for (char *digit = where + sizeof where - 2; *digit != 'x'; --digit, rest /= 16) *digit = "0123456789abcdef"[rest % 16];
    // A section may leave this handler by a jump, which would keep the signal blocked.
    sigset_t faults;
    sigemptyset(&faults);
    sigaddset(&faults, signal);
    pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
    if (Block::is_in_unseen_read()) {
      refuse({"a section read the space by a function or an instruction that is not instrumented; give that a local copy"});
    }
    stop_section({"shared memory was touched outside a section, or by code that is not instrumented, at ", where});
  }
  if (earlier_handler.sa_flags & SA_SIGINFO) return earlier_handler.sa_sigaction(signal, fault, context);
  if (earlier_handler.sa_handler != SIG_DFL && earlier_handler.sa_handler != SIG_IGN) {
    return earlier_handler.sa_handler(signal);
  }
  sigaction(signal, &earlier_handler, nullptr);
  raise(signal);
}

}  // namespace

void stop(std::initializer_list<const char *> message) {
  print("holdfast: ");
  for (const char *part : message) print(part);
  print("\n");
  std::abort();
}

Bytes constants_around(const void *at, std::size_t len) {
  struct Search {
    Bytes wanted, found;
  } search{{at, len}, {}};
  const auto visit = [](dl_phdr_info *module, std::size_t, void *argument) {
    Search &search = *static_cast<Search *>(argument);
    for (const Elf64_Phdr *header = module->dlpi_phdr; header != module->dlpi_phdr + module->dlpi_phnum; ++header) {
      const bool is_constant = header->p_type == PT_GNU_RELRO || (header->p_type == PT_LOAD && !(header->p_flags & PF_W));
      const Bytes segment{reinterpret_cast<const void *>(module->dlpi_addr + header->p_vaddr), header->p_memsz};
      if (is_constant && segment.hold(search.wanted.start, search.wanted.len)) search.found = segment;
    }
    return static_cast<int>(search.found.len > 0);
  };
  // The C library does not release this function's lock in a child.
  const NoFork no_fork;
  dl_iterate_phdr(visit, &search);
  return search.found;
}

// See module.hpp for why these are external.
std::atomic<std::uint64_t> reserved_bytes{0};
std::once_flag space_is_guarded;

bool has_grown_over(std::uint64_t offset) {
  const std::uint64_t bytes = holdfast::detail::holdfast_space_addresses();
  // Until `use`, the process may have memory of its own there. Any other address is the space's, and a section then says what to call.
  if (reserved_bytes == 0 && bytes == holdfast::detail::largest_space_bytes) {
    return !holdfast::detail::is_mapped((HF_SPACE_BASE + offset) & -std::uint64_t(getpagesize()));
  }
  if (offset < bytes) reserved_bytes.store(bytes, std::memory_order_relaxed);
  return offset < bytes;
}

void guard_space(std::uint64_t len) {
  if (holdfast_reserve_addresses(len) != 0) {
    const char *const advice = errno == EEXIST ? "something else is mapped there, so use a smaller space" : "lift `ulimit -v`";
    throw Invalid("cannot reserve the space's " + std::to_string(len >> 20) + " MiB of addresses from 0x200000000000 for plain pointers (" +
                  std::strerror(errno) + "); " + advice + ", or use holdfast::Ptr");
  }
  reserved_bytes = holdfast::detail::holdfast_space_addresses();
  std::call_once(space_is_guarded, [] {
    struct sigaction handler = {};
    handler.sa_sigaction = on_fault;
    handler.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGSEGV, &handler, &earlier_handler);
  });
}

}  // namespace holdfast::plain
