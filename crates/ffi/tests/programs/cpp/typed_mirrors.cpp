// What the mirrors behind `->` take from their process. Link with typed_library.cpp, as a shared library.
#include <signal.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>
#include <string>

#include "check.hpp"
#include "typed_library.hpp"

using holdfast::Ptr;
using holdfast::Section;

static Ptr<Truck> new_truck() { return Ptr<Truck>(fresh(sizeof(Truck))); }

// How many mappings are writable and as long as the space. `ulimit -d` counts those in full, and `mlockall` fills them.
static std::size_t writable_spaces() {
  std::ifstream maps("/proc/self/maps");
  std::size_t count = 0;
  for (std::string line; std::getline(maps, line);) {
    unsigned long start, end;
    char rights[5];
    CHECK(sscanf(line.c_str(), "%lx-%lx %4s", &start, &end, rights) == 3);
    if (rights[1] == 'w') count += (end - start) / hf_space_bytes(space);
  }
  return count;
}

// Sets the limit of which mirrors get a quarter.
static void allow_mirrors(int resource, rlim_t count) {
  const rlim_t bytes = 4 * count * hf_space_bytes(space);
  const rlimit limit{bytes, bytes};
  CHECK(setrlimit(resource, &limit) == 0);
}

static void a_library_gets_a_mirror_for_each_section() {
  const Ptr<Truck> truck = new_truck();
  allow_mirrors(RLIMIT_AS, 16);
  for (int nth = 0; nth < 40; ++nth) ours().run([&](Section &) { deliver(truck); });
  CHECK(peek(truck.addr()) == 400);
}

static void no_mirror_outlasts_its_section() {
  const Ptr<Truck> truck = new_truck();
  ours().run([&](Section &) { truck->trips = 1; });
  CHECK(writable_spaces() == 0);
}

static void mirrors_leave_the_program_most_of_its_data_limit() {
  enum { SECTIONS = 4 };
  static pthread_barrier_t all_there;
  CHECK(pthread_barrier_init(&all_there, nullptr, SECTIONS) == 0);
  allow_mirrors(RLIMIT_DATA, 2);
  in_threads(SECTIONS, [](void *) -> void * {
    const Ptr<Truck> truck = new_truck();
    bool is_first_try = true;
    ours().run([&](Section &) {
      truck->trips = 1;
      if (!std::exchange(is_first_try, false)) return;
      pthread_barrier_wait(&all_there);
      CHECK(writable_spaces() <= 2);
      pthread_barrier_wait(&all_there);
    });
    return nullptr;
  });
}

static void an_open_section_counts_only_for_what_it_touches() {
  const Ptr<Truck> truck = new_truck();
  ours().run([&](Section &) {
    truck->trips = 1;
    CHECK(writable_spaces() == 0);
  });
}

static void so_does_a_very_wide_one() {
  constexpr std::size_t count = 8400, stride = 2 * HF_PAGE_SIZE;
  const auto data_bytes = [] {
    std::size_t pages = 0;
    std::ifstream sizes("/proc/self/statm");
    for (int column = 0; column < 6; ++column) sizes >> pages;
    return pages * getpagesize();
  };
  ours().load([&](Section &section) {
    const Ptr<char> all = section.alloc<char>(count * stride), first(HF_SPACE_BASE);
    for (std::size_t nth = 0; nth < count; ++nth) (all + nth * stride).borrow(1);
    const std::size_t before = data_bytes();
    first.borrow(1), (first + (hf_space_bytes(space) - 1)).borrow(1);
    const bool counts_the_gaps = data_bytes() > before + hf_space_bytes(space) / 2;
    CHECK(!counts_the_gaps);
    section.free(all);
  });
}

static void many_open_sections_leave_the_program_mappings() {
  constexpr std::size_t pages = 60, stride = 2 * HF_PAGE_SIZE;
  const Ptr<char> all(fresh(pages * stride));
  std::vector<Section> sections;
  for (int count = 0; count < 400; ++count) {
    const holdfast::Using scope(sections.emplace_back(ours()));
    sections.back().prefetch({all.range(pages * stride)});
    for (std::size_t nth = 0; nth < pages; ++nth) (all + nth * stride).borrow(1);
  }
  std::ifstream maps("/proc/self/maps");
  CHECK(std::count(std::istreambuf_iterator<char>(maps), {}, '\n') < 32000);
}

// How a process ends that has set this handler, has used `->`, and then goes wrong.
static int status_after_fault(void (*handler)(int), int flags, bool is_sent, void (*before_fault)() = [] {}) {
  const Ptr<Truck> truck = new_truck();
  if (fork() == 0) {
    const rlimit no_core{};
    setrlimit(RLIMIT_CORE, &no_core);
    struct sigaction action = {};
    action.sa_handler = handler;
    action.sa_flags = flags;
    sigaction(SIGSEGV, &action, nullptr);
    holdfast::Space(cluster_file).run([&](Section &) { truck->trips = 1; });
    before_fault();
    if (is_sent) raise(SIGSEGV);
    else *static_cast<volatile char *>(mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
    _exit(0);
  }
  int status;
  CHECK(wait(&status) > 0);
  return WIFSIGNALED(status) ? -WTERMSIG(status) : WEXITSTATUS(status);
}

static void other_faults_end_as_they_would_have() {
  for (const bool is_sent : {false, true}) {
    CHECK(status_after_fault(SIG_DFL, 0, is_sent) == -SIGSEGV);
    CHECK(status_after_fault([](int) { _exit(7); }, 0, is_sent) == 7);
    CHECK(status_after_fault([](int) { raise(SIGSEGV); }, SA_RESETHAND, is_sent) == -SIGSEGV);
  }
}

static void an_earlier_handler_keeps_its_stack() {
  const auto tell_stack = [](int) {
    stack_t now;
    _exit(sigaltstack(nullptr, &now) == 0 && now.ss_flags == SS_ONSTACK ? 8 : 7);
  };
  const auto offer_stack = [] {
    const stack_t other{malloc(MIB), 0, MIB};
    sigaltstack(&other, nullptr);
  };
  CHECK(status_after_fault(tell_stack, SA_ONSTACK, false, offer_stack) == 8);
  CHECK(status_after_fault(tell_stack, 0, false, offer_stack) == 7);
}

static void a_later_handler_may_pass_faults_on() {
  static void (*earlier)(int);
  // A call with one argument leaves anything in the registers of the next two.
  const auto call = [] { earlier = signal(SIGSEGV, [](int) { reinterpret_cast<void (*)(int, long, long)>(earlier)(SIGSEGV, 1, 1), _exit(8); }); };
  const auto put_back = [] { earlier = signal(SIGSEGV, [](int) { signal(SIGSEGV, earlier), raise(SIGSEGV); }); };
  for (const bool is_sent : {false, true}) {
    CHECK(status_after_fault(SIG_DFL, 0, is_sent, [] { signal(SIGSEGV, [](int) { _exit(8); }); }) == 8);
    CHECK(status_after_fault([](int) { _exit(7); }, 0, is_sent, call) == 7);
    CHECK(status_after_fault([](int) { _exit(7); }, 0, is_sent, put_back) == 7);
    CHECK(status_after_fault(SIG_DFL, 0, is_sent, put_back) == -SIGSEGV);
  }
}

static void the_program_finds_no_handler() {
  no_mirror_outlasts_its_section();
  const bool is_default = signal(SIGSEGV, SIG_DFL) == SIG_DFL;
  CHECK(is_default);
}

MAIN(CASE(an_earlier_handler_keeps_its_stack), CASE(a_later_handler_may_pass_faults_on), CASE(the_program_finds_no_handler),
     CASE(many_open_sections_leave_the_program_mappings), CASE(so_does_a_very_wide_one), CASE(other_faults_end_as_they_would_have),
     CASE(a_library_gets_a_mirror_for_each_section), CASE(no_mirror_outlasts_its_section),
     CASE(mirrors_leave_the_program_most_of_its_data_limit), CASE(an_open_section_counts_only_for_what_it_touches))
