// What a program does to the whole space.
#include "world.hpp"

void create(u64 mebibytes) {
  ok(run(0, [&](hf_section *section) {
    const auto allocate = [&](u64 len) {
      hf_addr addr;
      ok(hf_alloc(section, len, 0, &addr));
      return addr;
    };
    for (u64 chain = 0; chain < CHAINS; ++chain) world.chains[chain] = allocate(LINE + 8 * capacity(chain));
    world.page_count = mebibytes * MIB / HF_PAGE_SIZE;
    world.pages = allocate(mebibytes * MIB);
    world.slots = allocate(STREAMS * SLOTS * LINE);
    world.marks = allocate(HF_PAGE_SIZE);
    world.generation = allocate(HF_PAGE_SIZE);
    ok(hf_ordered_map_create(section, 8, sizeof(Value), HF_UNSIGNED(8), &world.map));
    ok(hf_ordered_map_create(section, 8, sizeof(Value), HF_UNSIGNED(8), &world.series));
    ok(hf_queue_create(section, 8, 8, &world.queues[0]));
    ok(hf_queue_create(section, 8, 1, &world.queues[1]));
    ok(hf_lock_create(section, &world.lock));
    ok(hf_barrier_create(section, STREAMS, &world.barrier));
    const hf_addr addr = allocate(sizeof world);
    store(section, addr, world);
    ok(hf_root_set(section, "world", addr));
  }));
  for (u64 first = 0; first < world.page_count; first += 256) {
    ok(run(0, [&](hf_section *section) {
      for (u64 page = first; page < first + 256; ++page) store(section, world.pages + page * HF_PAGE_SIZE, fresh_page(page));
    }));
  }
}

namespace {

void collect_jobs(const void *entries, size_t count, void *into) {
  for (size_t at = 0; at < count; ++at) {
    u64 job;
    memcpy(&job, static_cast<const char *>(entries) + 16 * at + 8, 8);
    static_cast<Numbers *>(into)->push_back(job);
  }
}

void read_blocks(hf_section *section, Fields &view) {
  Numbers tags, reached, blocks, live;
  for (u64 number = 0; number < STREAMS * SLOTS; ++number) {
    const Slot slot = load<Slot>(section, slot_addr(0, number));
    tags.push_back(slot.tag);
    for (const hf_addr block : checked_blocks(section, slot)) reached.push_back(block);
  }
  ok(hf_each_allocation(section, [](hf_addr addr, size_t, void *into) { static_cast<Numbers *>(into)->push_back(addr); }, &blocks));
  for (const hf_addr block : blocks) {
    if (load(section, block) == BLOCK_MAGIC) live.push_back(block);
  }
  view("slots", tags)("reached", reached)("live", live);
}

void read_all(hf_section *section, Fields &view) {
  std::vector<Numbers> logs;
  for (const hf_addr chain : world.chains) {
    Numbers &log = logs.emplace_back(load(section, chain));
    if (!log.empty()) ok(hf_read(section, chain + LINE, log.data(), 8 * log.size()));
  }
  Numbers sums, queued, claimed;
  for (u64 page = 0; page < world.page_count; ++page) sums.push_back(page_sum(section, page));
  for (const hf_collection &queue : world.queues) {
    ok(hf_queue_walk(section, &queue, 8, collect_jobs, &queued));
    ok(hf_queue_claimed(section, &queue, 8, collect_jobs, &claimed));
  }
  view("logs", logs)("sums", sums)("queued", queued)("claimed", claimed);
  view("map", range(section, world.map, nullptr, nullptr, 0, SIZE_MAX));
  view("series", range(section, world.series, nullptr, nullptr, 0, SIZE_MAX));
  read_blocks(section, view);
}

Numbers drain() {
  Numbers jobs;
  for (const hf_collection &queue : world.queues) {
    for (bool found = true; found;) {
      hf_claim claim;
      u64 priority, job;
      ok(run(0, [&](hf_section *section) { ok(hf_queue_claim(section, &queue, 0, 0, &claim, &priority, &job, 8, &found)); }));
      if (!found) break;
      ok(run(0, [&](hf_section *section) { ok(hf_queue_complete(section, &queue, &claim)); }));
      jobs.push_back(job);
    }
  }
  return jobs;
}

}  // namespace

// Reads everything, and then takes the jobs and the lock that departed programs have left.
void inspect() {
  Fields view;
  ok(run(HF_READ_ONLY, [&](hf_section *section) { read_all(section, view = {}); }));
  hf_claim token;
  bool acquired;
  ok(run(0, [&](hf_section *section) { ok(hf_lock_acquire(section, &world.lock, 0, 0, &token, &acquired)); }));
  note("view", view("program", next_tag >> 32)("drained", drain())("got_lock", acquired));
}

// Frees the lists of blocks, and notes how many bytes had been written in them.
void clear() {
  u64 bytes = 0;
  for (u64 number = 0; number < STREAMS * SLOTS; ++number) {
    Slot slot;
    ok(run(0, [&](hf_section *section) {
      slot = load<Slot>(section, slot_addr(0, number));
      for (const hf_addr block : checked_blocks(section, slot)) ok(hf_free(section, block));
      store(section, slot_addr(0, number), Slot{});
    }));
    bytes += slot.count * std::min(slot.len, MIB);
  }
  note("cleared", Fields()("bytes", bytes));
}

// For two seconds it takes every free page, also those that others free meanwhile. Then it gives them back.
void fill() {
  Numbers blocks;
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (u64 len = FIRST_SPACE; len > HF_PAGE_SIZE || std::chrono::steady_clock::now() < end;) {
    hf_addr block;
    const hf_status status = run(0, [&](hf_section *section) { ok(hf_alloc(section, len, 0, &block)); });
    if (status == HF_NO_SPACE) {
      len = std::max<u64>(len / 2, HF_PAGE_SIZE);
    } else {
      ok(status);
      blocks.push_back(block);
    }
  }
  for (const hf_addr block : blocks) ok(run(0, [&](hf_section *section) { ok(hf_free(section, block)); }));
}
