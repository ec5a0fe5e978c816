// The load. Each function makes one request or a few, and a thread repeats it until the program is killed.
#include <functional>
#include <random>
#include <thread>

#include "world.hpp"

namespace {

thread_local std::minstd_rand dice;

u64 below(u64 bound) { return dice() % bound; }
void sleep_ms(u64 ms) { std::this_thread::sleep_for(std::chrono::milliseconds(ms)); }

// A section that also appends its tag to a chain, which shows whether and when it took effect.
template <class Body> hf_status update(const char *kind, u64 chain, Fields arguments, Body body) {
  return recorded_section(kind, 0, arguments("chain", chain), [&](hf_section *section, u64 tag, Fields &results) {
    const u64 index = append(section, chain, tag);
    body(section, tag, index, results("index", index));
  });
}

// A read-only section, which one time in four is a snapshot's. It also reads how far the chains of that data have come.
template <class Body> void look(const char *kind, u64 chains, Fields arguments, Body body) {
  const auto read = [&](hf_section *section, u64, Fields &results) {
    body(section, results);
    results("counts", counts(section, chains));
  };
  if (below(4)) return void(recorded_section(kind, HF_READ_ONLY, arguments("chains", chains), read));
  recorded(kind, arguments("chains", chains)("snapshot", 1), [&](u64 tag, Fields &results) {
    hf_snapshot *snapshot = nullptr;
    hf_section *section = nullptr;
    const hf_status status = status_of([&] {
      ok(hf_snapshot_take(space, 5000, &snapshot));
      ok(hf_begin_snapshot(snapshot, &section));
      sleep_ms(below(50));
      read(section, tag, results);
      ok(hf_commit(section));
    });
    if (section) hf_end(section);
    if (snapshot) hf_snapshot_free(snapshot);
    return status;
  });
}

hf_status append_procedure(hf_section *section, const void *input, size_t len, void *output, void *) {
  const u64 *words = static_cast<const u64 *>(input);
  if (len != 16 || words[0] >= CALL_CHAINS) return HF_INVALID;
  return status_of([&] {
    u64 *answer = static_cast<u64 *>(output);
    answer[0] = append(section, words[0], words[1]);
    answer[1] = next_tag >> 32;  // Which program ran it. Nothing in the space depends on that.
  });
}

void call() {
  const u64 chain = below(CALL_CHAINS);
  recorded("call", Fields()("chain", chain), [&](u64 tag, Fields &results) {
    const u64 input[2] = {chain, tag};
    u64 output[2] = {};
    const hf_addr about = world.chains[chain];
    const hf_status status = chain < 2 ? hf_call(space, "append", about, input, sizeof input, output)
                                       : hf_call_keyed(space, "append", chain, about, input, sizeof input, output);
    results("index", output[0])("ran_in", output[1]);
    return status;
  });
}

// A few pages are busy, and the others are seldom touched, so that they can go cold.
u64 any_page() { return below(2) ? below(64) * (world.page_count / 64) : below(world.page_count); }

void write_pages(u64 stream) {
  const Numbers pages{any_page(), any_page(), any_page(), any_page()};
  update("pages", PAGE_CHAINS + stream, Fields()("pages", pages), [&](hf_section *section, u64 tag, u64, Fields &) {
    for (const u64 page : pages) {
      ok(hf_add(section, world.pages + page * HF_PAGE_SIZE, tag));
      store(section, world.pages + page * HF_PAGE_SIZE + 8 * (1 + stream), tag);
    }
  });
}

void read_pages() {
  const Numbers pages{any_page(), any_page(), any_page(), any_page(), any_page(), any_page()};
  look("sums", PAGE_CHAINS, Fields()("pages", pages), [&](hf_section *section, Fields &results) {
    Numbers sums;
    for (const u64 page : pages) sums.push_back(page_sum(section, page));
    results("sums", sums);
  });
}

void replace_blocks(u64 stream) {
  constexpr u64 SHAPES[][2] = {{0, 0}, {0, 0}, {40, 32}, {30, 208}, {20, 1024}, {4, 4096}, {2, 20000}, {1, 200000}};
  const u64 number = below(SLOTS), *shape = SHAPES[below(std::size(SHAPES))];
  const bool is_huge = number == 0 && hf_space_bytes(space) > 16 * FIRST_SPACE;
  const u64 count = is_huge ? 1 : shape[0], len = is_huge ? FIRST_SPACE : shape[1];
  const auto body = [&](hf_section *section, u64 tag, u64, Fields &results) {
    const Slot old = load<Slot>(section, slot_addr(stream, number));
    for (const hf_addr block : checked_blocks(section, old)) ok(hf_free(section, block));
    Slot slot{0, tag, count, len};
    for (u64 made = 0; made < count; ++made) {
      hf_addr block;
      ok(hf_alloc(section, len, 0, &block));
      const Numbers words = filling(slot, block);
      if (made % 8 == 0 && read_filling(section, slot, block) != Numbers(words.size())) torn("new block", block);
      store(section, block, std::array{BLOCK_MAGIC, slot.first});
      ok(hf_write(section, block + len - 8 * words.size(), words.data(), 8 * words.size()));
      slot.first = block;
    }
    store(section, slot_addr(stream, number), slot);
    results("found", old.tag);
  };
  update("blocks", BLOCK_CHAINS + stream, Fields()("slot", number)("huge", is_huge), body);
}

// Odd streams' keys are scattered, and even ones' ascend.
u64 key_of(u64 stream, u64 batch, u64 member) {
  const u64 name = stream << 28 | (batch * BATCH + member);
  return (stream % 2 ? mix(name) >> 32 : batch) << 32 | name;
}

using Batch = std::array<u64, BATCH>;

// A stream inserts batches for a phase, and removes them in the next, so leaves split and merge. Gives the old values' tags.
Batch change_batch(hf_section *section, u64 stream, u64 tag, u64 index) {
  const u64 batch = index / (2 * PHASE) * PHASE + index % PHASE;
  const bool removes = index / PHASE % 2;
  Batch had;
  for (u64 member = 0; member < BATCH; ++member) {
    const u64 key = key_of(stream, batch, member);
    Value old;
    bool found;
    const hf_status status = removes ? hf_map_remove(section, &world.map, &key, 8, &old, sizeof old, &found)
                                     : hf_map_exchange(section, &world.map, &key, 8, value_of(tag).data(), sizeof old, &old, &found);
    if (removes && status == HF_NO_SPACE) note("miss", Fields()("rule", "ordered-map")("text", "a removal needed room"));
    ok(status);
    had[member] = found ? old[0] : 0;
  }
  return had;
}

void change_map(u64 stream) {
  update("map", MAP_CHAINS + stream, {}, [&](hf_section *section, u64 tag, u64 index, Fields &results) {
    const Batch had = change_batch(section, stream, tag, index);
    results("had", Numbers(had.begin(), had.end()));
  });
}

struct Changed {
  u64 index, ran_in;
  Batch had;
};

hf_status change_procedure(hf_section *section, const void *input, size_t len, void *output, void *) {
  const u64 *words = static_cast<const u64 *>(input);
  if (len != 16 || words[0] >= STREAMS) return HF_INVALID;
  return status_of([&] {
    const u64 index = append(section, MAP_CHAINS + words[0], words[1]);
    *static_cast<Changed *>(output) = {index, next_tag >> 32, change_batch(section, words[0], words[1], index)};
  });
}

void change_map_by_call(u64 stream) {
  recorded("map-call", Fields()("chain", MAP_CHAINS + stream), [&](u64 tag, Fields &results) {
    const u64 input[2] = {stream, tag};
    Changed changed{};
    const hf_status status = hf_call(space, "change", world.chains[MAP_CHAINS + stream], input, sizeof input, &changed);
    results("index", changed.index)("ran_in", changed.ran_in)("had", Numbers(changed.had.begin(), changed.had.end()));
    return status;
  });
}

void scan_map() {
  const u64 low = (below(2) ? mix(dice()) >> 33 : below(2000)) << 32, high = low + (u64{1} << (38 + below(25)));
  const u64 descending = below(2), limit = 1 + below(300);
  const Fields arguments = Fields()("low", low)("high", high)("descending", descending)("limit", limit);
  look("scan", MAP_CHAINS, arguments, [&](hf_section *section, Fields &results) {
    results("entries", range(section, world.map, &low, &high, descending ? HF_RANGE_DESCENDING : 0, limit));
  });
}

// Rivals insert different keys, so only the range that each has read keeps them from taking the same number.
void extend_series(u64 stream) {
  update("series", SERIES_CHAINS + stream, {}, [&](hf_section *section, u64 tag, u64, Fields &results) {
    const Numbers last = range(section, world.series, nullptr, nullptr, HF_RANGE_DESCENDING, 1);
    const u64 number = last.empty() ? 0 : (last[0] >> 32) + 1, key = number << 32 | mix(tag) >> 32;
    bool found;
    ok(hf_map_insert(section, &world.series, &key, 8, value_of(tag).data(), sizeof(Value), &found));
    results("number", number);
  });
}

// A job is the tag of its push. Queue 0 is sharded and used by sections, and queue 1 is exact and used by calls.
void push(u64 stream) {
  update("push", PUSH_CHAINS + stream, {}, [&](hf_section *section, u64 tag, u64 index, Fields &) {
    ok(hf_queue_push(section, &world.queues[0], index, &tag, 8));
  });
  recorded("call-push", {}, [](u64 tag, Fields &) { return hf_queue_call_push(space, &world.queues[1], 0, &tag, 8); });
}

// Now and then a claim or a lock has a short time limit, and its holder dawdles.
u64 any_time_limit() { return below(25) ? 0 : 50; }

void do_job(u64 stream, bool by_call) {
  const hf_collection *queue = &world.queues[by_call];
  const u64 limit = any_time_limit();
  hf_claim claim;
  u64 priority, job, claim_tag;
  bool found;
  const hf_status status = recorded("claim", Fields()("limit", limit)("wait", 500), [&](u64 tag, Fields &results) {
    const hf_status status =
        by_call ? hf_queue_call_claim(space, queue, 500, limit, &claim, &priority, &job, 8, &found)
                : run(0, [&](hf_section *section) {
                    ok(hf_queue_claim(section, queue, 500, limit, &claim, &priority, &job, 8, &found));
                  });
    claim_tag = tag;
    results("job", status == HF_OK && found ? job : 0);
    return status;
  });
  if (status != HF_OK || !found) return;
  sleep_ms(below(limit ? 900 : 40));
  const Fields arguments = Fields()("job", job)("under", claim_tag);
  const auto release = [&](hf_section *section, u64, Fields &) { ok(hf_queue_release(section, queue, &claim)); };
  const auto complete = [&](hf_section *section, u64, u64, Fields &) { ok(hf_queue_complete(section, queue, &claim)); };
  if (below(10) == 0) return void(recorded_section("release", 0, arguments, release));
  update("complete", COMPLETE_CHAINS + stream, arguments, complete);
  if (below(10) == 0) update("complete", COMPLETE_CHAINS + stream, Fields(arguments)("again", 1), complete);
}

void hold_lock() {
  const u64 limit = any_time_limit();
  hf_claim token;
  u64 holding;
  bool acquired;
  const Fields arguments = Fields()("chain", LOCK_CHAIN)("limit", limit)("wait", 500);
  const auto acquire = [&](hf_section *section, u64 tag, Fields &results) {
    ok(hf_lock_acquire(section, &world.lock, 500, limit, &token, &acquired));
    holding = tag;
    if (acquired) results("index", append(section, LOCK_CHAIN, tag));
  };
  if (recorded_section("acquire", 0, arguments, acquire) != HF_OK || !acquired) return;
  for (int step = 0; step < 3; ++step) {
    sleep_ms(below(limit ? 400 : 10));
    update("locked", LOCK_CHAIN, Fields()("under", holding), [&](hf_section *section, u64, u64, Fields &) {
      ok(hf_lock_validate(section, &world.lock, &token));
    });
  }
  const auto unlock = [&](hf_section *section, u64, u64, Fields &) { ok(hf_lock_release(section, &world.lock, &token)); };
  for (hf_status status = HF_UNAVAILABLE; status == HF_UNAVAILABLE || status == HF_UNKNOWN;) {
    status = update("unlock", LOCK_CHAIN, Fields()("under", holding), unlock);
  }
}

// Each arrival also marks its round in a line of its rank's, which those who pass then read.
void go_through_barrier() {
  hf_claim member;
  u64 rank, generation;
  bool joined;
  const auto join = [&](hf_section *section, u64, Fields &results) {
    ok(hf_barrier_join(section, &world.barrier, 500, &member, &rank, &joined));
    if (!joined) return;
    generation = load(section, world.generation) + (rank == 0);
    store(section, world.generation, generation);
    results("member", Numbers{generation, rank});
  };
  if (recorded_section("join", 0, Fields()("wait", 500), join) != HF_OK || !joined) return;
  for (u64 round = 0, status = HF_OK; status == HF_OK; ++round) {
    sleep_ms(below(60));
    const u64 mark = generation << 32 | round;
    status = recorded_section("arrive", 0, Fields()("mark", mark)("rank", rank), [&](hf_section *section, u64, Fields &) {
      ok(hf_barrier_arrive(section, &world.barrier, &member, round));
      store(section, world.marks + rank * LINE, mark);
    });
    for (bool passed = false; status == HF_OK && !passed;) {
      status = recorded_section("wait", 0, Fields()("mark", mark)("wait", 500), [&](hf_section *section, u64, Fields &results) {
        ok(hf_barrier_wait(section, &world.barrier, &member, round, 500, &passed));
        Numbers marks;
        for (u64 other = 0; passed && other < STREAMS; ++other) marks.push_back(load(section, world.marks + other * LINE));
        results("marks", marks);
      });
    }
  }
  while (run(0, [&](hf_section *section) { ok(hf_barrier_leave(section, &world.barrier, &member)); }) == HF_UNAVAILABLE) {}
}

void start_thread(u64 seed, u64 rest_ms, std::function<void()> step) {
  std::thread([=] {
    dice.seed(mix(seed));
    for (;; step()) sleep_ms(below(rest_ms));
  }).detach();
}

}  // namespace

void work(u64 seat, u64 seed, u64 callers, u64 think_ms) {
  ok(hf_define_shared(space, "append", append_procedure, 16, nullptr, &world, sizeof world));
  const auto repeat = [&](u64 rest_ms, std::function<void()> step) { start_thread(++seed, rest_ms, step); };
  for (const u64 stream : {2 * seat, 2 * seat + 1}) {
    repeat(20, [=] { write_pages(stream); });
    repeat(60, read_pages);
    repeat(80, [=] { replace_blocks(stream); });
    repeat(30, [=] { change_map(stream); });
    repeat(100, scan_map);
    repeat(80, [=] { extend_series(stream); });
    repeat(100, [=] { push(stream); });
    for (const bool by_call : {false, false, true, true}) repeat(1, [=] { do_job(stream, by_call); });
    repeat(20, hold_lock);
    repeat(20, go_through_barrier);
  }
  for (u64 caller = 0; caller < callers; ++caller) repeat(think_ms, call);
  for (;;) sleep_ms(1000);
}

// All programs call about the first four streams, so that an executor changes those. The others are changed by sections.
void work_on_map(u64 seat, u64 seed) {
  ok(hf_define_shared(space, "change", change_procedure, sizeof(Changed), nullptr, &world, sizeof world));
  for (u64 caller = 0; caller < 16; ++caller) start_thread(++seed, 100, [=] { change_map_by_call(caller % 4); });
  start_thread(++seed, 4, [=] { change_map(4 + seat); });
  start_thread(++seed, 50, scan_map);
  for (;;) sleep_ms(1000);
}
