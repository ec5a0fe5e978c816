// Finds what a twin must call, when the pass could not tell: across files, through pointers, and into libraries.
#include "calls.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <elf.h>
#include <fnmatch.h>
#include <link.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <utility>

#include "../abi.hpp"
#include "block.hpp"
#include "forks.hpp"
#include "module.hpp"

namespace holdfast::plain {

// A hash table from functions to what sections call instead. It only grows, so readers need no lock. It is never
// destroyed, since sections may run until the process's very end.
class TwinTable {
 public:
  void *find(const void *original) const {
    const Slots *const slots = slots_.load(std::memory_order_acquire);
    if (!slots) return nullptr;
    const Slot &slot = slots->slot_for(original);
    return slot.original.load(std::memory_order_acquire) == original ? slot.twin : nullptr;
  }

  // The first twin of a function stays.
  void insert(void *original, void *twin) {
    const NoFork no_fork;
    const std::lock_guard lock(mutex_);
    Slots *slots = slots_.load(std::memory_order_relaxed);
    if (!slots || 2 * slots->used >= slots->all.size()) slots = grow(slots);
    slots->insert(original, twin);
  }

 private:
  struct Slot {
    // Set last, and then for good.
    std::atomic<void *> original{nullptr};
    void *twin = nullptr;
  };

  struct Slots {
    // A power of two of them, at most half in use.
    mutable OwnVector<Slot> all;
    std::size_t used;
    // A reader may still be in the smaller table, so it is kept.
    const Slots *smaller;

    Slot &slot_for(const void *original) const {
      for (std::size_t nth = address(original) * 0x9e3779b97f4a7c15 >> 32;; ++nth) {
        Slot &slot = all[nth & (all.size() - 1)];
        const void *const occupant = slot.original.load(std::memory_order_acquire);
        if (!occupant || occupant == original) return slot;
      }
    }

    void insert(void *original, void *twin) {
      Slot &slot = slot_for(original);
      if (!original || slot.original.load(std::memory_order_relaxed)) return;
      slot.twin = twin;
      slot.original.store(original, std::memory_order_release);
      ++used;
    }
  };

  Slots *grow(const Slots *old) {
    Slots *const larger = new (OwnHeap<Slots>().allocate(1)) Slots{OwnVector<Slot>(old ? 2 * old->all.size() : 1024), 0, old};
    if (old) {
      for (const Slot &slot : old->all) larger->insert(slot.original, slot.twin);
    }
    slots_.store(larger, std::memory_order_release);
    return larger;
  }

  std::atomic<Slots *> slots_{nullptr};
  std::mutex mutex_;
};

// See module.hpp for why these are external.
TwinTable twins;
// Functions that have no twin, and that the compiler has said only read. Each is listed as its own, but apart, since it reads unseen.
TwinTable readers;

namespace {

const StandIns &all_stand_ins() {
  const NoFork no_fork;
  static const StandIns *const all = [] {
    auto *const all = new (OwnHeap<StandIns>().allocate(1)) StandIns;
    const auto add = [all](const StandIns &some) { all->insert(all->end(), some.begin(), some.end()); };
    for (const auto list : {library_stand_ins, number_stand_ins, format_stand_ins, clock_stand_ins, stream_stand_ins}) add(list());
    for (const StandIn &stand_in : *all) {
      if (stand_in.instead && !twins.find(stand_in.instead)) stop({"the runtime's stand-in for ", stand_in.pattern, " is not instrumented"});
    }
    for (const auto list : {interface_stand_ins, language_stand_ins}) add(list());
    return all;
  }();
  return *all;
}

// What the dynamic linker knows of a function.
struct Symbol {
  explicit Symbol(void *function) {
    Dl_info found;
    void *entry = nullptr;
    if (!dladdr1(function, &found, &entry, RTLD_DL_SYMENT) || found.dli_saddr != function) return;
    name = found.dli_sname;
    is_stub = entry && static_cast<const Elf64_Sym *>(entry)->st_shndx == SHN_UNDEF;
  }

  const char *name = nullptr;
  // In an executable with fixed addresses, a library's function goes by the address of the stub that calls it.
  bool is_stub = false;
};

// Where a stub leads: to the first library that defines the name. RTLD_NEXT would skip the one that holds this runtime.
void *behind_stub(const char *name) {
  for (link_map *library = _r_debug.r_map->l_next; library; library = library->l_next) {
    void *const handle = dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD);
    if (!handle) continue;
    void *const function = dlsym(handle, name);
    dlclose(handle);
    Dl_info found;
    void *owner = nullptr;
    if (function && dladdr1(function, &found, &owner, RTLD_DL_LINKMAP) && owner == library) return function;
  }
  return nullptr;
}

const void *module_of(void *function) {
  if (const Symbol symbol(function); symbol.is_stub) function = behind_stub(symbol.name);
  Dl_info found;
  return dladdr(function, &found) ? found.dli_fbase : nullptr;
}

void *find_stand_in(void *function, const char *name) {
  for (const StandIn &stand_in : all_stand_ins()) {
    // The C library picks its `memcpy` to suit the processor, and the one that it picks has no name.
    const bool matches = name ? fnmatch(stand_in.pattern, name, 0) == 0 : dlsym(RTLD_DEFAULT, stand_in.pattern) == function;
    if (!matches) continue;
    if (!stand_in.instead) return function;
    void *const twin = twins.find(stand_in.instead);
    return twin ? twin : stand_in.instead;
  }
  return nullptr;
}

[[noreturn]] void refuse_call(const char *name) {
  // The program has asked to end, and may have printed why.
  for (const char *const end : {"exit", "_exit", "_Exit", "quick_exit", "err", "errx", "pthread_exit"}) {
    if (name && std::strcmp(name, end) == 0) stop_section({"a section called ", name, ", which cannot be undone; throw instead"});
  }
  // On the stack, since `refuse` does not return.
  char readable[512];
  char *const demangled = name && name[0] == '_' ? abi::__cxa_demangle(name, nullptr, nullptr, nullptr) : nullptr;
  std::snprintf(readable, sizeof readable, "%s", demangled ? demangled : name ? name : "a function through a pointer");
  std::free(demangled);
  refuse({"a section called ", readable,
        ", which is not instrumented and so cannot be undone. Compile it with the flags of holdfast-plain (it may not use "
        "setjmp, a static table of labels or a label's address from an earlier call, nor lie in a library that is linked with -Bsymbolic "
        "or hides the runtime's names), or call it from a HOLDFAST_PURE function"});
}

// An initialiser is about to run code that is not instrumented.
void before_unseen_call(const char *name) {
  // No write of a try can change what these return.
  for (const char *const pattern : {"_ZNSt3_V2*_categoryEv", "__errno_location", "__ctype_*_loc"}) {
    if (name && fnmatch(pattern, name, 0) == 0) return;
  }
  Block::current().before_unseen_reads(name ? name : "a function through a pointer");
}

__attribute__((noinline)) void *resolve(void *function, const char *name, bool only_reads) {
  if (!function) stop_section({"a section called a null pointer"});
  const Symbol symbol(function);
  const bool is_through_pointer = !name;
  if (!name) name = symbol.name;
  if (!name) name = name_in_static_library(function);
  void *instead = symbol.is_stub ? twins.find(behind_stub(symbol.name)) : nullptr;
  if (!instead && name) instead = find_stand_in(function, name);
  // The loader may know the function by another of its names, such as `__vsnprintf`, or by none.
  const bool searches_by_address = !instead && is_through_pointer;
  if (searches_by_address) instead = find_stand_in(function, nullptr);
  // The loader takes from `malloc`. The next try finds the function in a table.
  const bool asks_loader = symbol.is_stub || searches_by_address;
  if (!instead && only_reads) {
    readers.insert(function, function);
    if (asks_loader) Block::current().after_malloc();
    return function;
  }
  if (!instead) {
    if (!Block::current().is_for_good()) refuse_call(name);
    before_unseen_call(name);
    return function;
  }
  twins.insert(function, instead);
  if (asks_loader) Block::current().after_malloc();
  return instead;
}

// Any other function that is its own twin is a HOLDFAST_PURE one.
bool is_called_as_it_is(void *function, const char *name) {
  if (!name) name = Symbol(function).name;
  if (!name) name = name_in_static_library(function);
  return find_stand_in(function, name);
}

void list_module(const holdfast_plain_pair *begin, const holdfast_plain_pair *end) {
  // The table never forgets, so no other code may come to have this library's addresses.
  if (Dl_info module; dladdr(begin, &module) && !dlopen(module.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE)) dlerror();
  for (; begin != end; ++begin) twins.insert(begin->original, begin->twin);
}

}  // namespace

void *find_twin(const void *function) { return twins.find(function); }
bool are_in_one_module(void *function, void *other) { return module_of(function) == module_of(other); }

}  // namespace holdfast::plain

using namespace holdfast::plain;

void holdfast_plain_register(const holdfast_plain_pair *begin, const holdfast_plain_pair *end) noexcept {
  // A library's constructors may run sections before those of the module that holds this runtime, whose stand-ins need
  // their twins by then. The loader runs constructors one at a time.
  static bool is_own_listed = false;
  if (!std::exchange(is_own_listed, true)) {
    NoFork::watch();
    list_module(first_pair, end_of_pairs);
  }
  if (begin != first_pair) list_module(begin, end);
}

void *holdfast_plain_twin(void *function, const char *name, bool only_reads) noexcept {
  void *twin = twins.find(function);
  // A call through a pointer does not say that it only reads.
  if (!twin && (twin = readers.find(function))) only_reads = true;
  if (!twin) twin = resolve(function, name, only_reads);
  if (twin != function) return twin;
  Block::current().before_unseen_code(only_reads);
  if (!only_reads) {
    if (Block::current().is_dry_run() && !is_called_as_it_is(function, name)) Block::current().before_pure();
    return twin;
  }
  // It might read the executor's variables.
  Block::decline_if_executing();
  if (!Block::current().is_for_good()) return twin;
  // Those of C's functions that sections call as they are, such as `toupper`, read nothing that a try can write.
  const bool is_listed = name && name[0] != '_' && find_stand_in(function, name);
  if (!is_listed) before_unseen_call(name);
  return twin;
}
