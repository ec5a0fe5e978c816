// The functions that code compiled with -fgnu-tm calls, in place of GCC's own libitm.
//
// They are all in one file so that the linker takes all or none: libstdc++ refers to some of them only weakly.
#include <cxxabi.h>
#include <immintrin.h>

#include <cstdlib>
#include <cstring>
#include <map>
#include <mutex>
#include <new>
#include <shared_mutex>

#include "transaction.hpp"

using namespace holdfast::plain;

namespace {

Transaction &mine() { return Transaction::mine(); }

void *undone_by(void (*release)(void *), void *block) {
  if (block) mine().later({nullptr, release, block});
  return block;
}

// The process's own memory may be needed again if the block is undone, so it is freed only afterwards.
void free_with(void (*release)(void *), void *block) {
  if (is_shared(block)) return mine().deallocate(block);
  if (block) mine().later({release, nullptr, block});
}

void release_object(void *block) { ::operator delete(block); }
void release_array(void *block) { ::operator delete[](block); }

// Each transaction-safe function's instrumented twin, for calls through pointers.
struct Clones {
  std::shared_mutex mutex;
  // By function: the twin, and the table that named it.
  std::map<void *, std::pair<void *, void *>> twins;
};

// Tables come before static constructors run, and go after static destructors have.
Clones &clones() {
  static Clones *const all = new Clones;
  return *all;
}

}  // namespace

extern "C" {

// ---- Blocks ----

void _ITM_commitTransaction() { mine().commit(false); }
void _ITM_commitTransactionEH(void *) { mine().commit(true); }

void _ITM_abortTransaction(unsigned reason) {
  constexpr unsigned outermost = 0x10;
  mine().cancel(reason & outermost);
}

void _ITM_changeTransactionMode(int) { stop("a block called a function that cannot be undone; make it transaction-safe"); }
void _ITM_error(const void *, int) { stop("the compiled code reported an error in a block"); }
int _ITM_inTransaction() { return mine().is_open(); }
// 1 means none.
std::uint64_t _ITM_getTransactionId() { return mine().is_open() ? mine().number() + 1 : 1; }
void _ITM_addUserCommitAction(void (*action)(void *), std::uint64_t, void *argument) { mine().later({action, nullptr, argument}); }
void _ITM_addUserUndoAction(void (*action)(void *), void *argument) { mine().later({nullptr, action, argument}); }

// ---- Loads and stores ----
// The variants (after a read, after a write, for a write) are hints that we have no use for.

#define LOAD(name, Type, attributes)         \
  attributes Type name(const Type *from) {   \
    Type value;                              \
    mine().load(&value, from, sizeof value); \
    return value;                            \
  }
#define STORE(name, Type, attributes) \
  attributes void name(Type *to, Type value) { mine().store(to, &value, sizeof value); }
#define ACCESSES(code, Type, attributes)  \
  LOAD(_ITM_R##code, Type, attributes)    \
  LOAD(_ITM_RaR##code, Type, attributes)  \
  LOAD(_ITM_RaW##code, Type, attributes)  \
  LOAD(_ITM_RfW##code, Type, attributes)  \
  STORE(_ITM_W##code, Type, attributes)   \
  STORE(_ITM_WaR##code, Type, attributes) \
  STORE(_ITM_WaW##code, Type, attributes) \
  void _ITM_L##code(const void *at) { mine().remember(at, sizeof(Type)); }

ACCESSES(U1, std::uint8_t, )
ACCESSES(U2, std::uint16_t, )
ACCESSES(U4, std::uint32_t, )
ACCESSES(U8, std::uint64_t, )
ACCESSES(F, float, )
ACCESSES(D, double, )
ACCESSES(E, long double, )
ACCESSES(CF, __complex__ float, )
ACCESSES(CD, __complex__ double, )
ACCESSES(CE, __complex__ long double, )
ACCESSES(M64, __m64, )
ACCESSES(M128, __m128, )
ACCESSES(M256, __m256, __attribute__((target("avx"))))

void _ITM_LB(const void *at, std::size_t len) { mine().remember(at, len); }

// `Wn` is memory that only this thread can see and that needs no undoing.
#define COPY(variant, method)                                                                                  \
  void *_ITM_memcpy##variant(void *to, const void *from, std::size_t len) { return mine().method(to, from, len), to; } \
  void *_ITM_memmove##variant(void *to, const void *from, std::size_t len) { return mine().method(to, from, len), to; }
#define COPIES_FROM(source) COPY(source##Wt, move) COPY(source##WtaR, move) COPY(source##WtaW, move)

COPIES_FROM(Rn)
COPIES_FROM(Rt)
COPIES_FROM(RtaR)
COPIES_FROM(RtaW)
COPY(RtWn, load)
COPY(RtaRWn, load)
COPY(RtaWWn, load)

void *_ITM_memsetW(void *to, int byte, std::size_t len) { return mine().fill(to, byte, len), to; }
void *_ITM_memsetWaR(void *to, int byte, std::size_t len) { return _ITM_memsetW(to, byte, len); }
void *_ITM_memsetWaW(void *to, int byte, std::size_t len) { return _ITM_memsetW(to, byte, len); }

// ---- The process's own heap ----
// The mangled names are the twins of operator new, new[], delete and delete[].

void *_ITM_malloc(std::size_t len) { return undone_by(std::free, std::malloc(len)); }
void *_ITM_calloc(std::size_t count, std::size_t len) { return undone_by(std::free, std::calloc(count, len)); }
void _ITM_free(void *block) { free_with(std::free, block); }

void *_ZGTtnwm(std::size_t len) { return undone_by(release_object, ::operator new(len)); }
void *_ZGTtnam(std::size_t len) { return undone_by(release_array, ::operator new[](len)); }
void *_ZGTtnwmRKSt9nothrow_t(std::size_t len, const void *) { return undone_by(release_object, ::operator new(len, std::nothrow)); }
void *_ZGTtnamRKSt9nothrow_t(std::size_t len, const void *) { return undone_by(release_array, ::operator new[](len, std::nothrow)); }
void _ZGTtdlPv(void *block) { free_with(release_object, block); }
void _ZGTtdlPvm(void *block, std::size_t) { _ZGTtdlPv(block); }
void _ZGTtdlPvRKSt9nothrow_t(void *block, const void *) { _ZGTtdlPv(block); }
void _ZGTtdaPv(void *block) { free_with(release_array, block); }
void _ZGTtdaPvm(void *block, std::size_t) { _ZGTtdaPv(block); }
void _ZGTtdaPvRKSt9nothrow_t(void *block, const void *) { _ZGTtdaPv(block); }

// ---- Exceptions ----
// An exception made in a block is built by logged stores, so its memory must last as long as the log. If the
// block is undone it never existed: its memory is freed, and its destructor does not run.

void *_ITM_cxa_allocate_exception(std::size_t len) noexcept {
  return undone_by(abi::__cxa_free_exception, abi::__cxa_allocate_exception(len));
}

void _ITM_cxa_free_exception(void *exception) noexcept { mine().later({abi::__cxa_free_exception, nullptr, exception}); }

void _ITM_cxa_throw(void *exception, void *type, void (*destroy)(void *)) {
  abi::__cxa_throw(exception, static_cast<std::type_info *>(type), destroy);
}

// Holds the exception beyond its handler. A commit lets go of it; undoing the block only forgets the hold.
void *_ITM_cxa_begin_catch(void *header) noexcept {
  void *const caught = abi::__cxa_begin_catch(header);
  const auto let_go = [](void *hold) { delete static_cast<std::exception_ptr *>(hold); };
  mine().later({let_go, release_object, new std::exception_ptr(std::current_exception())});
  ++mine().open_catches;
  return caught;
}

void _ITM_cxa_end_catch() {
  --mine().open_catches;
  abi::__cxa_end_catch();
}

// ---- Calls through pointers ----

void _ITM_registerTMCloneTable(void *table, std::size_t count) {
  const std::unique_lock lock(clones().mutex);
  void **const pairs = static_cast<void **>(table);
  for (std::size_t nth = 0; nth < count; ++nth) clones().twins[pairs[2 * nth]] = {pairs[2 * nth + 1], table};
}

void _ITM_deregisterTMCloneTable(void *table) {
  const std::unique_lock lock(clones().mutex);
  auto &twins = clones().twins;
  for (auto entry = twins.begin(); entry != twins.end();) {
    entry = entry->second.second == table ? twins.erase(entry) : std::next(entry);
  }
}

void *_ITM_getTMCloneSafe(void *function) {
  const std::shared_lock lock(clones().mutex);
  const auto entry = clones().twins.find(function);
  if (entry == clones().twins.end()) stop("a block called, through a pointer, a function that is not transaction_safe");
  return entry->second.first;
}

void *_ITM_getTMCloneOrIrrevocable(void *function) { return _ITM_getTMCloneSafe(function); }

}  // extern "C"
