// What a section could not undo, and other misuse. Each case must throw or stop the program. The test knows the messages.
#include <immintrin.h>
#include <setjmp.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <holdfast/plain.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "check.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

static long *shared_word() {
  plain::use(ours());
  return reinterpret_cast<long *>(fresh(64));
}

long older[8];
std::atomic<long> counter;

static void touch_outside() { *static_cast<volatile long *>(shared_word()) = 1; }
static void touch_null() { *reinterpret_cast<volatile long *>(peek(reinterpret_cast<hf_addr>(shared_word()))) = 1; }
static void allocate_outside() { plain::allocate(8); }

HOLDFAST_PURE static void touch(long *word) { ++*word; }
static void touch_when_pure() { atomically([word = shared_word()] { touch(word); }); }

HOLDFAST_PURE static void begin_section() { atomically([] {}); }
static void section_when_pure() { atomically(begin_section); }

static void print() { atomically([] { dprintf(1, "%ld", older[2]); }); }

static void print_through_pointer() {
  void (*volatile put)(const char *) = perror;
  atomically([&] { put("once for each try"); });
}

static void print_to_memory() {
  FILE *const file = fmemopen(nullptr, 100, "w+");
  atomically([=] { fputs("unseen", file); });
}

static void print_and_exit() { atomically([] { fprintf(stderr, "holdfast: no route for %d trucks\n", 7), exit(1); }); }

static void lock() {
  static std::mutex mutex;
  atomically([] { const std::lock_guard held(mutex); });
}

static void second_interface() { atomically([word = shared_word()] { peek(reinterpret_cast<hf_addr>(word)); }); }

static void atomic_add() { atomically([] { ++counter; }); }
static void atomic_store() { atomically([] { counter = 1; }); }
static void atomic_exchange() { atomically([] { long seen = 0; return counter.compare_exchange_strong(seen, 1); }); }
static void atomic_test_bit() { atomically([] { return (counter.fetch_or(4) & 4) != 0; }); }
static void atomic_count_down() { atomically([] { return --counter == 0; }); }
static void atomic_in_the_space() { atomically([word = shared_word()] { __atomic_fetch_add(word, 1, __ATOMIC_RELAXED); }); }
static void volatile_write() { atomically([] { *static_cast<volatile long *>(older) = 1; }); }

static void assembly_output() { atomically([] { asm("incq %0" : "+m"(older[0])); }); }
static void assembly_clobber() { atomically([] { asm volatile("incq (%0)" : : "r"(older) : "memory"); }); }
__attribute__((noipa)) static void define_label() { asm("only_one_of_these: nop"); }
static void assembly_label() { atomically(define_label); }
static void masked_store() { atomically([] { _mm_maskmoveu_si128(_mm_set1_epi8(1), _mm_set1_epi8(-1), reinterpret_cast<char *>(older)); }); }

static jmp_buf landing;
__attribute__((noinline)) static long set_jump() { return setjmp(landing) ? 1 : ++older[0]; }
static void sets_a_jump() { atomically(set_jump); }
static void jumps_out() {
  if (!setjmp(landing)) atomically([] { longjmp(landing, 1); });
}

__attribute__((noinline)) static long interpret() {
  static void *const labels[] = {&&again, &&done};
again:
  goto *labels[++older[0] > older[1]];
done:
  return older[0];
}
static void table_of_labels() { atomically(interpret); }

// GCC 12 takes a label for a local variable.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdangling-pointer"
__attribute__((noinline, noclone)) static void take_a_step(void **next) {
  if (*next) goto **next;
  *next = &&second;
  return;
second:
  ++older[0];
  *next = &&third;
  return;
third:
  ++older[1];
}
#pragma GCC diagnostic pop
static void kept_label() {
  void *next = nullptr;
  take_a_step(&next);
  atomically([&] { take_a_step(&next); });
}

__attribute__((target_clones("avx2", "default"))) long increment_cloned(long *word) { return ++*word; }
static void indirect_function() { atomically([] { return increment_cloned(older); }); }

static void static_from_the_space() {
  atomically([word = shared_word()] {
    static const long first = *word;
    return first;
  });
}

static void static_keeps_a_block() {
  atomically([] {
    std::vector<long> numbers(5);
    static const std::vector<long> kept = std::move(numbers);
    return kept.size();
  });
}

// Neither the pass nor the log sees how the block gets to the initialiser.
static long *handed_over;
HOLDFAST_PURE static void hand_over(long *block) { handed_over = block; }
static void static_keeps_a_handed_block() {
  atomically([] {
    hand_over(new long);
    static long *const kept = handed_over;
    return kept;
  });
}

static void static_from_a_global_pointer() {
  static long *word;
  word = shared_word();
  atomically([] {
    static const long first = *word;
    return first;
  });
}

static void static_writes_where_the_section_did() {
  atomically([] {
    older[0] = 1;
    static const long second = older[0] = 2;
    return second;
  });
}

static long first_of(long value) {
  static const long first = value;
  return first;
}
static void static_from_a_variable() { atomically([word = shared_word()] { return first_of(*word); }); }
// Once inlined, each copy of the initialiser has a constant.
static void static_from_a_branch() { atomically([word = shared_word()] { return *word ? first_of(1) : first_of(2); }); }

static void static_from_a_global() {
  atomically([word = shared_word()] {
    older[0] = *word;
    static const long first = older[0];
    return first;
  });
}

template <long (*read)()>
static void static_from_a_read() {
  atomically([word = shared_word()] {
    older[0] = *word;
    static const long first = read();
    return first;
  });
}
static long read_atomically() { return __atomic_load_n(older, __ATOMIC_RELAXED); }
static long read_by_assembly() {
  long value;
  asm("mov %1, %0" : "=r"(value) : "m"(older[0]));
  return value;
}
__attribute__((target("avx2"))) static long read_by_intrinsic() {
  return _mm_cvtsi128_si64(_mm_i64gather_epi64(reinterpret_cast<long long *>(older), __m128i{}, 8));
}
static void static_from_an_atomic_load() { static_from_a_read<read_atomically>(); }
static void static_from_assembly() { static_from_a_read<read_by_assembly>(); }
static void static_from_an_intrinsic() { static_from_a_read<read_by_intrinsic>(); }

#pragma GCC push_options
#pragma GCC optimize("no-threadsafe-statics")
long unlocked_id() {
  static const long id = ++older[0];
  return id;
}
#pragma GCC pop_options
static void static_without_a_lock() { atomically(unlocked_id); }

static void static_from_a_copy() {
  atomically([word = shared_word()] {
    static std::array<long, 40> seen;
    seen[*word] = 1;
    static const std::array<long, 40> first = seen;
    return first[*word];
  });
}

static char digits[8];
template <long (*parse)(const char *)>
static void static_from_the_library() {
  atomically([word = shared_word()] {
    digits[0] = '0' + *word;
    static const long first = parse(digits);
    return first;
  });
}
static long look_for_file(const char *text) { return access(text, F_OK); }
static long compare_with_zero(const char *text) { return strcoll(text, "0"); }
static void static_from_a_library_call() { static_from_the_library<look_for_file>(); }
static void static_from_a_reading_call() { static_from_the_library<compare_with_zero>(); }

static void static_from_the_environment() {
  atomically([word = shared_word()] {
    digits[0] = 'A' + *word;
    static const char *const first = getenv(digits);
    return first;
  });
}

static void static_error_from_text() {
  atomically([word = shared_word()] {
    digits[0] = '0' + *word;
    static const std::runtime_error first(digits);
    return first.what();
  });
}

static std::string reason(40, '.');
static void static_error_from_a_string() {
  atomically([word = shared_word()] {
    reason[30] = '0' + *word;
    static const std::runtime_error first(reason);
    return first.what();
  });
}

static void exit_thread() { atomically([] { pthread_exit(nullptr); }); }

HOLDFAST_PURE static void leave_thread() { pthread_exit(nullptr); }
static void exit_when_pure() { atomically(leave_thread); }

// No destructor may run, since a try that failed there would start again and bring the thread back to life.
static void exit_past_a_destructor() {
  struct Witness {
    HOLDFAST_PURE ~Witness() { _exit(1); }
  };
  atomically([] {
    const Witness witness;
    leave_thread();
  });
}

static void exit_past_an_instrumented_destructor() {
  struct Witness {
    HOLDFAST_PURE static void fail() { _exit(1); }
    ~Witness() { fail(); }
  };
  atomically([] {
    const Witness witness;
    leave_thread();
  });
}

static void exit_process() { atomically([] { exit(0); }); }

// A second try would not add.
static void static_sets_a_variable() {
  atomically([word = shared_word()] {
    bool is_first = false;
    [[maybe_unused]] static const bool once = is_first = true;
    *word += is_first;
  });
}

// As when a static object's destructor runs a section after `main`, where the Space was.
static void space_is_gone() {
  long *const word = shared_word();
  {
    holdfast::Space first(cluster_file);
    plain::use(first);
    const holdfast::Space moved = std::move(first);
    atomically([=] { ++*word; });
  }
  atomically([=] { ++*word; });
}

static bool has_lost;
HOLDFAST_PURE static void lose_once(long *word) {
  if (!std::exchange(has_lost, true)) poke(reinterpret_cast<hf_addr>(word), 1);
}
HOLDFAST_PURE static void count_for_good() { ++older[0]; }

// The restart would take the pure function's count away too.
template <bool writes_again>
static void share_with_a_pure_function() {
  atomically([word = shared_word()] {
    older[0] += 10;
    count_for_good();
    if (writes_again) older[0] += 10;
    ++*word;
    lose_once(word);
  });
}
static void pure_writes_last() { share_with_a_pure_function<false>(); }
static void pure_writes_in_between() { share_with_a_pure_function<true>(); }

static void rethrow_older() try { throw 1; } catch (int) { atomically([] { throw; }); }

MAIN(CASE(touch_outside), CASE(touch_null), CASE(allocate_outside), CASE(touch_when_pure), CASE(section_when_pure), CASE(print),
     CASE(print_through_pointer), CASE(print_to_memory), CASE(print_and_exit), CASE(lock), CASE(second_interface), CASE(atomic_add), CASE(atomic_store), CASE(atomic_exchange),
     CASE(atomic_test_bit), CASE(atomic_count_down), CASE(atomic_in_the_space), CASE(volatile_write), CASE(assembly_output),
     CASE(assembly_clobber), CASE(assembly_label),
     CASE(masked_store), CASE(sets_a_jump), CASE(jumps_out), CASE(table_of_labels), CASE(indirect_function),
     CASE(static_from_the_space), CASE(static_keeps_a_block), CASE(static_from_a_variable), CASE(static_from_a_branch),
     CASE(static_from_a_global), CASE(static_from_a_copy), CASE(static_from_a_library_call), CASE(static_from_a_reading_call),
     CASE(static_sets_a_variable), CASE(static_from_a_global_pointer), CASE(static_writes_where_the_section_did),
     CASE(static_keeps_a_handed_block), CASE(static_from_the_environment), CASE(space_is_gone), CASE(rethrow_older),
     CASE(static_error_from_text), CASE(static_error_from_a_string), CASE(exit_thread), CASE(exit_process),
     CASE(exit_when_pure), CASE(exit_past_a_destructor), CASE(exit_past_an_instrumented_destructor), CASE(kept_label), CASE(static_from_an_atomic_load),
     CASE(static_from_assembly), CASE(static_from_an_intrinsic), CASE(static_without_a_lock),
     CASE(pure_writes_last), CASE(pure_writes_in_between))
