// What a block cannot get right. Each is refused by an exception that names the cause, and nothing is saved.
#include <algorithm>
#include <array>
#include <holdfast/plain.hpp>
#include <variant>
#include <vector>

#include "check.hpp"

namespace plain = holdfast::plain;
using plain::atomically;

template <class T>
static T *in_space() {
  plain::use(ours());
  return reinterpret_cast<T *>(fresh(sizeof(T)));
}
static hf_addr at(const void *pointer) { return reinterpret_cast<hf_addr>(pointer); }

template <class Work>
static bool is_refused(const char *cause, Work work) try {
  return work(), false;
} catch (const holdfast::Invalid &error) {
  return std::strstr(error.what(), cause);
}

static long *deposits;
static bool deposits_are_refused() {
  return is_refused("cannot run inside", [] { atomically([] { ++*deposits; }); }) &&
         is_refused("cannot run inside", [] { plain::call(deposits, [to = deposits] { ++*to; }); });
}

static void a_block_in_another_kind_of_section() {
  deposits = in_space<long>();
  CHECK(ours().run([](holdfast::Section &) { return deposits_are_refused(); }));
  CHECK(ours().call(at(deposits), [](holdfast::Section &) { return deposits_are_refused(); }));
  OK(hf_run(space, 0, [](hf_section *, void *) { return fresh(8) && deposits_are_refused() ? HF_OK : HF_CANCELLED; }, nullptr));
  CHECK(peek(at(deposits)) == 0);
  atomically([] { ++*deposits; });
  CHECK(peek(at(deposits)) == 1);
}

struct Link {
  const void *to;
};
struct Wide {
  long numbers[20];
  struct {
    long number;
    Link links[3];
  } rows[5];
};
struct Virtual {
  virtual long number() { return 1; }
};
static long global;

// The optimiser cannot take this copy apart.
__attribute__((noipa)) static void copy_whole(Wide *to, const Wide &from) { *to = from; }
__attribute__((noipa)) static void copy_bytes(void *to, const void *from, std::size_t len) { std::memcpy(to, from, len); }

static void a_pointer_to_the_processs_own_memory() {
  Wide *const wide = in_space<Wide>(), *const other = in_space<Wide>();
  Link *const link = &wide->rows[4].links[1];
  const auto older = std::make_unique<long>();
  long on_the_stack = 0;
  const std::size_t blocks = live_blocks();
  const auto refuses = [&](auto body) {
    return is_refused("its process's own memory", [&] { atomically([&] { ++global, ++wide->numbers[0], body(); }); });
  };
  CHECK(refuses([&] { link->to = new long; }));
  CHECK(refuses([&] { link->to = older.get(); }));
  CHECK(refuses([&] { link->to = &on_the_stack; }));
  CHECK(refuses([&] { link->to = &global; }));
  CHECK(refuses([&] { link->to = "a literal"; }));
  CHECK(refuses([&] { link->to = new (plain::shared) Virtual; }));
  CHECK(refuses([&] { link->to = new (plain::shared) std::string("Larchmont to New Rochelle"); }));
  CHECK(refuses([&] { link->to = new (plain::shared) std::vector<long>(5); }));
  CHECK(refuses([&] { plain::set_root("own", new long); }));
  CHECK(refuses([&] {
    Wide local{};
    local.rows[3].links[2].to = older.get();
    copy_whole(wide, local);
  }));
  CHECK(refuses([&] {
    link->to = older.get();
    copy_whole(other, *wide);
    link->to = nullptr;
  }));
  CHECK(refuses([&] {
    // So large that it is not in the heap's low part.
    const char *const made = new char[40 << 20];
    copy_bytes(link, &made, sizeof made);
  }));
  CHECK(is_refused("its process's own memory", [&] { plain::call(link, [=] { link->to = new long; }); }));
  CHECK(global == 0 && peek(at(wide)) == 0 && peek(at(link)) == 0 && live_blocks() == blocks);
}

// No C struct, and with padding at its end. GCC assigns it as bytes.
struct Padded {
  const void *name = nullptr;
  int amount = 0;
};
struct Derived : Padded {
  char letter = 0;
};
struct Holder {
  char text[12];
  Padded padded;
  Derived derived;
};
template <class T>
__attribute__((noipa)) static void assign(T *to, const T &from) { *to = from; }
__attribute__((noipa)) static Padded padded_with(const void *name) { return {name, 5}; }

static void one_in_a_class_with_padding_at_its_end() {
  Holder *const holder = in_space<Holder>();
  const Derived older{{&global, 5}, 'a'};
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  CHECK(refuses([&] { assign<Padded>(&holder->padded, older); }));
  CHECK(refuses([&] { assign(&holder->derived, older); }));
  CHECK(refuses([&] { holder->padded = older; }));
  CHECK(refuses([&] { holder->derived = older; }));
  CHECK(refuses([&] { holder->padded = Padded{older.name, older.amount + 1}; }));
  CHECK(refuses([&] { holder->padded = padded_with(&global); }));
  CHECK(refuses([&] { static_cast<Padded &>(holder->derived) = padded_with(&global); }));
  CHECK(peek(at(&holder->padded)) == 0 && peek(at(&holder->derived)) == 0);
  atomically([&] { holder->padded = padded_with(holder); });
}

std::size_t three = 3;
template <class T>
__attribute__((noipa)) static void copy_three(const T *from, T *to) { std::copy(from, from + three, to); }

static void one_in_an_array_that_is_copied() {
  Link *const links = *in_space<Link[3]>();
  long **const pointers = *in_space<long *[3]>();
  Wide *const wides = *in_space<Wide[3]>();
  const std::vector<Link> older_links{{links}, {nullptr}, {&global}};
  const std::vector<long *> older_pointers{nullptr, nullptr, &global};
  std::vector<Wide> older_wides(3);
  older_wides[2].rows[4].links[2].to = &global;
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  CHECK(refuses([&] { copy_three(older_links.data(), links); }));
  CHECK(refuses([&] { copy_three(older_pointers.data(), pointers); }));
  CHECK(refuses([&] { copy_three(older_wides.data(), wides); }));
  CHECK(refuses([&] { std::copy(older_pointers.begin(), older_pointers.end(), pointers); }));
  CHECK(refuses([&] { std::copy_backward(older_links.begin(), older_links.end(), links + 3); }));
  CHECK(peek(at(links)) == 0 && peek(at(pointers + 2)) == 0);
  atomically([&] { std::copy_n(older_links.data(), three - 1, links); });
  CHECK(peek(at(links)) == static_cast<std::int64_t>(at(links)));
}

// The first two have the same code, which the optimiser may fold. In the third it may forget the casts.
__attribute__((noinline)) static void copy_links(const Link *from, const Link *end, Link *to) { std::copy(from, end, to); }
__attribute__((noinline)) static void copy_numbers(const long *from, const long *end, long *to) { std::copy(from, end, to); }
__attribute__((noipa)) static void copy_with_payload(const Link *from, Link *to, std::size_t len) {
  std::copy_n(reinterpret_cast<const char *>(from), len, reinterpret_cast<char *>(to));
}

struct Leg {
  long cents;
  const void *next;
};
// GCC would drop the first word from this copy.
__attribute__((noipa)) static void copy_and_overwrite(const Leg *from, Leg *to) {
  std::copy_n(from, 12, to);
  to[0].cents = 0;
}

static void numbers_that_are_copied_are_not_taken_for_pointers() {
  Leg *const legs = *in_space<Leg[12]>();
  const std::vector<Leg> right(12, {static_cast<long>(at(&global)), nullptr}), wrong(12, {7, &global});
  atomically([&] { copy_and_overwrite(right.data(), legs); });
  CHECK(is_refused("own memory", [&] { atomically([&] { copy_and_overwrite(wrong.data(), legs); }); }));
  Link *const links = *in_space<Link[3]>();
  long *const numbers = *in_space<long[3]>();
  const std::vector<Link> older_links(three, {&global});
  std::vector<long> older_numbers(three, at(&global));
  older_numbers[0] = 0;
  CHECK(is_refused("own memory", [&] { atomically([&] { copy_links(older_links.data(), older_links.data() + three, links); }); }));
  atomically([&] { copy_numbers(older_numbers.data(), older_numbers.data() + three, numbers); });
  atomically([&] { copy_with_payload(reinterpret_cast<const Link *>(older_numbers.data()), links, three * sizeof(long)); });
  CHECK(peek(at(numbers + 2)) == older_numbers[2] && peek(at(links + 2)) == older_numbers[2]);
}

struct Route {
  Leg legs[12];
};
// GCC would make a `memcpy` or a `memmove` of each of these loops.
__attribute__((noipa)) static void copy_each_leg(Route *to, const Route &from) {
  for (int nth = 0; nth < 12; ++nth) to->legs[nth] = from.legs[nth];
}
template <class T>
__attribute__((noipa)) static void copy_each(T *__restrict to, const T *from, int count) {
  for (int nth = 0; nth < count; ++nth) to[nth] = from[nth];
}

static void one_far_into_arrays_within_arrays() {
  struct Stop {
    long cents;
    const long *next;
  };
  struct Tour {
    long length;
    Stop stops[300];
  };
  struct Week {
    const long *days[7][300];
    Tour tours[2];
  };
  static Week older;
  Week *const week = in_space<Week>();
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  for (const long **place : {&older.days[0][256], &older.days[6][299], &older.tours[0].stops[256].next, &older.tours[1].stops[299].next}) {
    *place = &global;
    CHECK(refuses([&] { *week = older; }));
    CHECK(refuses([&] { std::copy(&older, &older + 1, week); }));
    *place = nullptr;
  }
  older.tours[1].stops[299].next = &global;
  CHECK(refuses([&] { std::copy(older.tours, older.tours + 2, week->tours); }));
  const long number = static_cast<long>(at(&global));
  older.tours[1].length = number;
  older.tours[1].stops[299] = {number, &week->tours[0].length};
  atomically([&] { *week = older; });
  atomically([&] { std::copy(older.tours, older.tours + 2, week->tours); });
  CHECK(peek(at(&week->tours[1].stops[299].cents)) == number);
}

#pragma pack(push, 4)
struct PackedLeg {
  int from;
  const long *next;
  int to;
};
#pragma pack(pop)
__attribute__((noinline)) static void copy_fields(PackedLeg *to, const PackedLeg *from) {
  const int first = from->from, last = from->to;
  const long *const next = from->next;
  to->from = first;
  to->next = next;
  to->to = last;
}

// GCC would merge the three stores into two of numbers.
static void one_between_the_fields_of_a_packed_class() {
  static PackedLeg older;
  older = {1, &global, 2};
  PackedLeg *const leg = in_space<PackedLeg>();
  PackedLeg *volatile const from = &older;
  CHECK(is_refused("its process's own memory", [leg, from = from] { atomically([&] { copy_fields(leg, from); }); }));
  CHECK(peek(at(leg)) == 0);
}

static void one_that_a_loop_copies() {
  Route *const route = in_space<Route>();
  long **const pointers = *in_space<long *[3]>();
  Route older{};
  older.legs[11].next = &global;
  long *const older_pointers[] = {nullptr, nullptr, &global};
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  CHECK(refuses([&] { copy_each_leg(route, older); }));
  CHECK(refuses([&] { copy_each(route->legs, older.legs, 12); }));
  CHECK(refuses([&] { copy_each(pointers, older_pointers, 3); }));
  CHECK(peek(at(&route->legs[11].next)) == 0 && peek(at(pointers + 2)) == 0);
  older.legs[11] = {static_cast<long>(at(&global)), route};
  atomically([&] { copy_each_leg(route, older); });
  CHECK(peek(at(&route->legs[11].next)) == static_cast<std::int64_t>(at(route)));
}

static void one_that_ranges_copy_copies() {
  Link *const links = *in_space<Link[3]>();
  // Not `const`, or the library would copy in a loop.
  std::vector<Link> older{{links}, {nullptr}, {&global}};
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  CHECK(refuses([&] { std::ranges::copy(older, links); }));
  CHECK(refuses([&] { std::ranges::copy_backward(older, links + 3); }));
  CHECK(peek(at(links)) == 0 && peek(at(links + 2)) == 0);
  atomically([&] { std::ranges::copy_n(older.data(), three - 1, links); });
  CHECK(peek(at(links)) == static_cast<std::int64_t>(at(links)));
}

static void what_leaves_no_such_pointer_is_saved() {
  Link *const link = in_space<Link>();
  long *const number = in_space<long>();
  atomically([=] {
    Link head{};
    link->to = &head;
    std::unique_ptr<std::string> scratch(new (plain::shared) std::string(100, 'x'));
    // As stale bytes in padding may be.
    const char *const freed = scratch->data();
    copy_bytes(number, &freed, sizeof freed);
    copy_bytes(link, &number, sizeof number);
  });
  CHECK(peek(at(link)) == static_cast<std::int64_t>(at(number)));
  atomically([=] { link->to = new (plain::shared) std::string("short"); });
  atomically([=] { link->to = reinterpret_cast<void *>(1); });
  CHECK(peek(at(link)) == 1);
  // An older node that leaves a list with a local head.
  Wide *const older = in_space<Wide>();
  atomically([=] {
    Link head{};
    older->rows[4].links[2].to = &head;
    delete older;
  });
}

struct Driver {
  void (Driver::*next_step)();
  void drive() {}
};

static void one_that_is_moved_or_wrapped() {
  const auto refuses = [](auto body) { return is_refused("its process's own memory", [&] { atomically(body); }); };
  Leg *const legs = *in_space<Leg[3]>();
  const auto sort = [=] {
    legs[0].cents = 3, legs[1].cents = 1, legs[2].cents = 2;
    std::qsort(legs, 3, sizeof(Leg), [](const void *one, const void *other) -> int { return *static_cast<const long *>(one) - *static_cast<const long *>(other); });
  };
  CHECK(refuses([=] { legs[1].next = &global, sort(); }));
  CHECK(refuses([=] { legs[1].next = &global, copy_bytes(legs, legs + 1, sizeof(Leg)), legs[1].next = nullptr; }));
  CHECK(refuses([=] {
    legs[1].next = &global;
    try {
      atomically([=] { throw 1; });
    } catch (int) {
    }
  }));
  atomically([=] { legs[1].next = &global, sort(), legs[0].next = nullptr; });

  const auto takes = [=](auto value) {
    auto *const shared = in_space<decltype(value)>();
    const std::vector<decltype(value)> older(1, value);
    const bool is_refused = refuses([&] { *shared = value; });
    CHECK(refuses([&] { new (shared) auto(older[0]); }) == is_refused);
    CHECK(refuses([&] { std::copy(older.begin(), older.end(), shared); }) == is_refused);
    return !is_refused;
  };
  using Text = std::optional<std::string_view>;
  using Either = std::variant<long, const long *, Text>;
  CHECK(!takes(Driver{&Driver::drive}) && !takes(&Driver::drive));
  CHECK(!takes(std::optional(&global)) && !takes(Text("fragile")) && !takes(Either(&global)) && !takes(std::optional(Text("fragile"))));
  CHECK(!takes(std::array<Text, 3>{Text(), Text(), Text("fragile")}) && !takes(Either(Text("fragile"))));
  Text emptied = "fragile";
  emptied.reset();
  CHECK(takes(emptied) && takes(Either(emptied)) && takes(Either(static_cast<long>(at(&global)))) && takes(std::optional(legs)) && takes(Driver{}));
}

struct Sparse {
  bool is_pickup;
  std::optional<long> truck;
  char text[200];
};
struct Note {
  long id;
  char text[200];
};

template <class T>
static void check_unused_bytes() {
  T *const shared = *in_space<T[3]>();
  atomically([=] {
    // So large that it is not in the heap's low part.
    std::unique_ptr<char[]> kept(new char[40 << 20]);
    T local[3] = {};
    const char *const stale = kept.get();
    copy_bytes(local[1].text + 96, &stale, sizeof stale);
    assign(shared, local[1]), assign(shared + 2, *shared), copy_three(local, shared);
    return kept;
  });
}

static void unused_bytes_are_not_taken_for_pointers() {
  check_unused_bytes<Sparse>(), check_unused_bytes<Note>();
  Note *const note = in_space<Note>();
  CHECK(is_refused("own memory", [=] { atomically([=] { assign(note, {static_cast<long>(at(new char[40 << 20])), ""}); }); }));
}

struct AddressWords {
  std::uintptr_t word[6];
};

static void a_new_blocks_address_in_a_structs_array() {
  AddressWords *const words = *in_space<AddressWords[3]>();
  Note *const note = in_space<Note>();
  const auto refuses = [](auto body) { return is_refused("own memory", [&] { atomically([&] { body(new char[40 << 20]); }); }); };
  CHECK(refuses([=](char *made) { assign(words, AddressWords{{at(made)}}); }));
  CHECK(refuses([=](char *made) { copy_three(std::vector<AddressWords>(3, {{1, at(made + 5)}}).data(), words); }));
  CHECK(refuses([=](char *made) {
    Note local{};
    copy_bytes(local.text + 8, &made, sizeof made), copy_bytes(made, &made, sizeof made);
    assign(note, local);
  }));
  CHECK(peek(at(words)) == 0);
  // Older memory leads to this block, by way of another.
  std::vector<std::unique_ptr<char[]>> kept;
  CHECK(!refuses([&](char *made) { kept.emplace_back(made), assign(words, AddressWords{{1, at(made)}}); }));
}

// Its frame leads an unwinder astray, as a greenlet's first one does.
extern "C" void call_from_false_frame(void (*)());
asm(R"(.pushsection .text
.globl call_from_false_frame
call_from_false_frame:
  .cfi_startproc
  push %rbp
  xor %ebp, %ebp
  .cfi_def_cfa %rbp, 16
  call *%rdi
  pop %rbp
  ret
  .cfi_endproc
.popsection)");

static void one_in_a_section_whose_callers_cannot_be_traced() {
  call_from_false_frame([] {
    Link *const link = in_space<Link>();
    CHECK(is_refused("own memory", [=] { atomically([=] { link->to = &global; }); }));
  });
}

// ---- Known issues. Each case demands a refusal or the right result. ----

static void a_pointer_that_is_saved_as_bytes() {
  Link *const link = in_space<Link>();
  const long *const older = &global;
  is_refused("", [&] { atomically([&] { copy_bytes(link, &older, sizeof older); }); });
  const bool is_pointer_saved = peek(at(link)) != 0;
  CHECK(!is_pointer_saved);
}

static void a_kept_blocks_address_in_a_structs_numbers() {
  AddressWords *const words = in_space<AddressWords>();
  std::vector<char> kept;
  is_refused("", [&] { atomically([&] { kept.reserve(40 << 20), assign(words, AddressWords{{at(kept.data())}}); }); });
  const bool is_pointer_saved = peek(at(words)) != 0;
  CHECK(!is_pointer_saved);
}

static void a_leaked_blocks_stale_address() {
  Note *const note = in_space<Note>();
  const bool is_note_refused = is_refused("own memory", [=] {
    atomically([=] {
      Note local{};
      const char *const stale = new char[40 << 20];
      copy_bytes(local.text + 96, &stale, sizeof stale), assign(note, local);
    });
  });
  CHECK(!is_note_refused);
}

// The first try of a section that has read `*bait` loses.
static bool has_lost;
HOLDFAST_PURE static void lose_once(long *bait) {
  if (!std::exchange(has_lost, true)) poke(at(bait), 1);
}

static long balance, first_seen = -1;
HOLDFAST_PURE static void note_the_first_balance() {
  if (first_seen < 0) first_seen = balance;
}

static void a_pure_function_reads_what_a_failed_try_wrote() {
  long *const bait = in_space<long>();
  const bool was_refused = is_refused("", [&] {
    atomically([=] {
      balance = 10 + (*bait)++;
      note_the_first_balance();
      lose_once(bait);
    });
  });
  const bool is_a_failed_try_kept = first_seen != balance;
  CHECK(was_refused || !is_a_failed_try_kept);
}

MAIN(CASE(a_leaked_blocks_stale_address), CASE(a_pointer_that_is_saved_as_bytes), CASE(a_pure_function_reads_what_a_failed_try_wrote),
     CASE(a_new_blocks_address_in_a_structs_array), CASE(a_kept_blocks_address_in_a_structs_numbers),
     CASE(a_block_in_another_kind_of_section), CASE(a_pointer_to_the_processs_own_memory), CASE(one_in_an_array_that_is_copied),
     CASE(numbers_that_are_copied_are_not_taken_for_pointers), CASE(what_leaves_no_such_pointer_is_saved),
     CASE(one_in_a_class_with_padding_at_its_end), CASE(one_that_a_loop_copies), CASE(one_that_ranges_copy_copies),
     CASE(one_that_is_moved_or_wrapped), CASE(unused_bytes_are_not_taken_for_pointers),
     CASE(one_in_a_section_whose_callers_cannot_be_traced),
     CASE(one_far_into_arrays_within_arrays), CASE(one_between_the_fields_of_a_packed_class))
