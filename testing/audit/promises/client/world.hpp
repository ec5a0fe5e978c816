// The data in the space, and how each part is read.
#pragma once
#include <holdfast/ordered_map.h>
#include <holdfast/sync.h>

#include <array>
#include <cstring>
#include <numeric>

#include "record.hpp"

// ../record.py has the same numbers.
constexpr u64 STREAMS = 8, CALL_CHAINS = 4, SLOTS = 48, BATCH = 8, PHASE = 150;
constexpr u64 LOCK_CHAIN = CALL_CHAINS, PAGE_CHAINS = 8, BLOCK_CHAINS = 16, MAP_CHAINS = 24, SERIES_CHAINS = 32,
              PUSH_CHAINS = 40, COMPLETE_CHAINS = 48, CHAINS = 56;
constexpr u64 LINE = 64, PAGE_WORDS = HF_PAGE_SIZE / 8, MIB = 1 << 20, FIRST_SPACE = 1024 * MIB;
constexpr u64 BLOCK_MAGIC = 0xB10CB10CB10CB10C;

struct World {
  hf_addr chains[CHAINS], pages, slots, marks, generation;
  u64 page_count;
  hf_collection map, series, queues[2], lock, barrier;
};
inline World world;

inline u64 mix(u64 x) {
  x = (x ^ x >> 31) * 0x9E3779B97F4A7C15;
  x = (x ^ x >> 29) * 0xBF58476D1CE4E5B9;
  return x ^ x >> 32;
}

template <class T = u64> T load(hf_section *section, hf_addr addr) {
  T value;
  ok(hf_read(section, addr, &value, sizeof value));
  return value;
}

template <class T> void store(hf_section *section, hf_addr addr, const T &value) {
  ok(hf_write(section, addr, &value, sizeof value));
}

// Noted at once, since even a try that fails must never see this.
inline void torn(const char *what, u64 where) { note("torn", Fields()("what", what)("where", where)); }

// A chain is a count, and from the next line on the tags of the requests that took effect.
inline u64 capacity(u64 chain) { return chain < CALL_CHAINS ? 4 * MIB : MIB / 4; }

inline u64 append(hf_section *section, u64 chain, u64 tag) {
  const u64 index = load(section, world.chains[chain]);
  if (index >= capacity(chain)) throw HF_CANCELLED;
  store(section, world.chains[chain], index + 1);
  store(section, world.chains[chain] + LINE + 8 * index, tag);
  return index;
}

inline Numbers counts(hf_section *section, u64 first_chain) {
  Numbers all;
  for (u64 stream = 0; stream < STREAMS; ++stream) all.push_back(load(section, world.chains[first_chain + stream]));
  return all;
}

// A page's first word takes adds, and each stream overwrites the word after it that is its own. The rest never changes.
using Page = std::array<u64, PAGE_WORDS>;

inline Page fresh_page(u64 number) {
  Page page{};
  for (u64 word = 1 + STREAMS; word < PAGE_WORDS; ++word) page[word] = mix(number * PAGE_WORDS + word);
  return page;
}

inline u64 page_sum(hf_section *section, u64 number) {
  const Page page = load<Page>(section, world.pages + number * HF_PAGE_SIZE), fresh = fresh_page(number);
  if (!std::equal(page.begin() + 1 + STREAMS, page.end(), fresh.begin() + 1 + STREAMS)) torn("page", number);
  return std::accumulate(page.begin(), page.begin() + 1 + STREAMS, u64{0});
}

// A slot leads to a linked list of blocks. Of a huge block only the last mebibyte is filled, beside its first words.
struct Slot {
  hf_addr first;
  u64 tag, count, len;
};

inline hf_addr slot_addr(u64 stream, u64 slot) { return world.slots + (stream * SLOTS + slot) * LINE; }

inline Numbers filling(const Slot &slot, hf_addr block) {
  Numbers words(std::min(slot.len - 16, MIB) / 8);
  for (u64 word = 0; word < words.size(); ++word) words[word] = mix(slot.tag ^ block) + word;
  return words;
}

inline Numbers read_filling(hf_section *section, const Slot &slot, hf_addr block) {
  Numbers words(std::min(slot.len - 16, MIB) / 8);
  ok(hf_read(section, block + slot.len - 8 * words.size(), words.data(), 8 * words.size()));
  return words;
}

inline Numbers checked_blocks(hf_section *section, const Slot &slot) {
  Numbers blocks;
  for (hf_addr block = slot.first; block && blocks.size() <= slot.count; block = load(section, block + 8)) {
    if (load(section, block) != BLOCK_MAGIC || read_filling(section, slot, block) != filling(slot, block)) {
      torn("block", block);
      return blocks;
    }
    blocks.push_back(block);
  }
  if (blocks.size() != slot.count) torn("list", slot.first);
  return blocks;
}

// An ordered map's value follows from the tag that wrote it.
using Value = std::array<u64, 15>;

inline Value value_of(u64 tag) {
  Value value{tag};
  for (u64 word = 1; word < value.size(); ++word) value[word] = mix(tag + word);
  return value;
}

// Keys and tags, in turn.
inline Numbers range(hf_section *section, const hf_collection &map, const u64 *low, const u64 *high, uint32_t flags,
                     size_t limit) {
  const auto visit = [](const void *entries, size_t count, void *into) {
    for (size_t at = 0; at < count; ++at) {
      struct { u64 key; Value value; } entry;
      memcpy(&entry, static_cast<const char *>(entries) + at * sizeof entry, sizeof entry);
      if (entry.value != value_of(entry.value[0])) torn("value", entry.key);
      static_cast<Numbers *>(into)->insert(static_cast<Numbers *>(into)->end(), {entry.key, entry.value[0]});
    }
  };
  Numbers found;
  ok(hf_ordered_map_range(section, &map, 8, sizeof(Value), low, high, flags, limit, visit, &found));
  return found;
}

void create(u64 mebibytes);
void work(u64 seat, u64 seed, u64 callers, u64 think_ms);
void work_on_map(u64 seat, u64 seed);
void fill();
void inspect();
void clear();
