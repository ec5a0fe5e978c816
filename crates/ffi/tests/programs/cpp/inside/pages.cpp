// What the tables of pages behind plain loads and the undo log must not get wrong.
#include <holdfast/collections.hpp>
#include <holdfast/plain.hpp>
#include <numeric>
#include <random>

#include "../check.hpp"

using namespace holdfast;

namespace {

// Some of an array cross pages.
struct Triple {
  long a, b, c;
};
constexpr long count = 10'000;

Ptr<Triple> triples() {
  return ours().run([](Section &section) {
    const Ptr<Triple> made = section.alloc<Triple>(count);
    for (long nth = 0; nth < count; ++nth) section.store(made + nth, {nth, 2 * nth, 3 * nth});
    return made;
  });
}

void a_reader_sees_every_object_by_every_way() {
  plain::use(ours());
  const Ptr<Triple> all = triples();
  const auto sum = [](auto first) {
    long sum = 0;
    for (auto at = first; at != first + count; ++at) sum += at->c + Triple(*at).b + at->a;
    return sum;
  };
  const long right = 3 * count * (count - 1);
  CHECK(plain::atomically([&] { return sum(all); }, Mode::read_only) == right);
  CHECK(plain::atomically([&] { return sum(reinterpret_cast<Triple *>(all.addr())); }, Mode::read_only) == right);
}

void a_readers_write_is_refused_and_spoils_no_cached_page() {
  const Ptr<Triple> all = triples();
  plain::use(ours());
  THROWS(Invalid, plain::atomically([&] { all[1].a = all->a + 9; }, Mode::read_only));
  CHECK(plain::atomically([&] { return all[1].a; }, Mode::read_only) == 1);
}

void no_copy_outlasts_its_try() {
  const Ptr<Triple> all = triples();
  for (const Mode mode : {Mode::read_only, Mode::writing}) {
    Section section(ours(), mode);
    const long old = section.load(all).a;
    poke(all.addr(), old + 1);
    section.retry();
    CHECK(section.load(all).a == old + 1);
    section.commit();
    THROWS(Invalid, section.load(all));
  }
}

HOLDFAST_PURE void set_meanwhile(hf_addr addr) { poke(addr, 7); }

void a_plain_reader_that_starts_again_reads_anew() {
  plain::use(ours());
  const hf_addr flag = fresh(8);
  const auto wait = [=] {
    if (*reinterpret_cast<long *>(flag) == 0) set_meanwhile(flag), plain::restart_on_change();
    return *reinterpret_cast<long *>(flag);
  };
  CHECK(plain::atomically(wait, Mode::read_only) == 7);
}

// A load uses a freed block again at once.
void a_new_block_is_zero_where_a_freed_one_was_read() {
  ours().load([](Section &section) {
    const Ptr<Triple> old = section.make(Triple{1, 2, 3});
    section.free(old);
    section.load(old);
    const Ptr<Triple> made = section.alloc<Triple>();
    CHECK(made == old && section.load(made).a == 0);
  });
}

void a_writer_reads_its_own_changes_of_every_kind() {
  constexpr std::size_t len = 40'000;
  hf_addr block = fresh(len);
  Section section(ours());
  std::vector<std::uint64_t> words(len / 8);
  unsigned char *const model = reinterpret_cast<unsigned char *>(words.data());
  std::minstd_rand dice;
  for (int step = 0; step < 50'000; ++step) {
    unsigned char bytes[80];
    const std::size_t count = dice() % 4 ? 8 : dice() % sizeof bytes, at = dice() % (dice() % 4 ? 300 : len - sizeof bytes);
    if (step % 10'000 == 9'999) {
      section.free(Ptr<char>(block));
      block = section.alloc<char>(len).addr();
      std::fill_n(model, len, 0);
    } else if (dice() % 50 == 0) {
      section.add(Ptr<std::int64_t>(block + at / 8 * 8), step);
      words[at / 8] += step;
    } else if (dice() % 4 == 0) {
      std::generate_n(model + at, count, std::ref(dice));
      section.write(block + at, model + at, count);
    }
    section.read(block + at, bytes, count);
    CHECK(std::equal(bytes, bytes + count, model + at));
  }
}

void reading_back_a_write_causes_no_conflict() {
  const Ptr<long> words(fresh(HF_PAGE_SIZE));
  Section section(ours());
  section.prefetch({words.range(200)});
  section.store(words, 5);
  for (int nth = 0; nth < 100; ++nth) CHECK(section.load(words) == 5 && section.load(words + 100) == 0);
  poke((words + 1).addr(), 6);
  section.commit();
  THROWS(Invalid, section.load(words + 100));
  poke((words + 100).addr(), 7);
  section.retry();
  CHECK(section.load(words + 100) == 7 && section.load(words + 1) == 6);
}

void random_local_writes_are_all_undone() {
  plain::use(ours());
  std::vector<unsigned char> older(5 * HF_PAGE_SIZE);
  std::iota(older.begin(), older.end(), 0);
  const auto before = older;
  const auto scribble = [](std::vector<unsigned char> &bytes) {
    std::minstd_rand dice;
    std::vector<unsigned char> own(bytes.size(), 1);
    for (long step = 0; step < 2000; ++step) {
      unsigned char *const at = &bytes[dice() % (bytes.size() - 100)];
      own[dice() % own.size()] = step;
      switch (dice() % 4) {
        case 0: *at += 1; break;
        case 1: std::memcpy(at, &step, sizeof step); break;
        case 2: std::memset(at, step, dice() % 100); break;
        case 3: std::memcpy(at, &own[dice() % 9000], dice() % 100); break;
      }
    }
  };
  THROWS(Invalid, plain::atomically([&] { scribble(older), plain::allocate(8); }, Mode::read_only));
  CHECK(older == before);
  auto right = before;
  scribble(right);
  plain::atomically([&] { scribble(older); });
  CHECK(older == right && older != before);
}

}  // namespace

MAIN(CASE(a_reader_sees_every_object_by_every_way), CASE(a_readers_write_is_refused_and_spoils_no_cached_page), CASE(no_copy_outlasts_its_try),
     CASE(a_plain_reader_that_starts_again_reads_anew),
     CASE(a_new_block_is_zero_where_a_freed_one_was_read), CASE(a_writer_reads_its_own_changes_of_every_kind),
     CASE(reading_back_a_write_causes_no_conflict), CASE(random_local_writes_are_all_undone))
