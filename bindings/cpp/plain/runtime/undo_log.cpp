#include "undo_log.hpp"

#include <cxxabi.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <iostream>

#include "guard.hpp"

namespace holdfast::plain {
namespace {

template <class... Objects>
bool is_in(const void *at, std::size_t len, const Objects &...objects) { return (Bytes{&objects, sizeof objects}.hold(at, len) || ...); }

// The C library sets these by the way, and they mean something only just after the call.
bool is_side_result(const void *at, std::size_t len) { return is_in(at, len, errno, signgam, last_time); }
// Threads may share these without a lock, at the price of each other's formats.
bool is_in_standard_stream(const void *at, std::size_t len) { return is_in(at, len, std::cout, std::cerr, std::clog); }

// Takes out those of the blocks to which `reached` leads, by any word that looks like a pointer, and returns them.
OwnMap<hf_addr, Bytes> take_reached(OwnMap<hf_addr, Bytes> &unreached_by_end, OwnVector<Bytes> reached) {
  OwnMap<hf_addr, Bytes> taken;
  while (!reached.empty() && !unreached_by_end.empty()) {
    const Bytes bytes = reached.back();
    reached.pop_back();
    for (std::size_t offset = 0; offset + sizeof(hf_addr) <= bytes.len && !unreached_by_end.empty(); ++offset) {
      hf_addr word;
      std::memcpy(&word, static_cast<const char *>(bytes.start) + offset, sizeof word);
      const auto block = unreached_by_end.upper_bound(word);
      if (block == unreached_by_end.end() || word < address(block->second.start)) continue;
      reached.push_back(block->second);
      taken.insert(unreached_by_end.extract(block));
    }
  }
  return taken;
}

Ranges ranges_of(const OwnMap<hf_addr, Bytes> &blocks) {
  Ranges ranges;
  for (const auto &[end, block] : blocks) ranges.add(block.start, block.len);
  return ranges;
}

}  // namespace

void Ranges::add(const void *at, std::size_t len) {
  std::uintptr_t start = address(at), end = start + len;
  auto next = end_by_start_.upper_bound(end);
  while (next != end_by_start_.begin() && std::prev(next)->second >= start) {
    const auto touching = std::prev(next);
    start = std::min(start, touching->first);
    end = std::max(end, touching->second);
    end_by_start_.erase(touching);
  }
  end_by_start_.emplace_hint(next, start, end);
}

bool Ranges::overlaps(const void *at, std::size_t len) const {
  const auto next = end_by_start_.lower_bound(address(at) + len);
  return next != end_by_start_.begin() && std::prev(next)->second > address(at);
}

bool Ranges::covers(const void *at, std::size_t len) const {
  const auto next = end_by_start_.upper_bound(address(at));
  return next != end_by_start_.begin() && std::prev(next)->second >= address(at) + len;
}

void LongestBlocks::add(Bytes block) {
  Bytes &shortest = *std::min_element(std::begin(blocks_), std::end(blocks_), [](Bytes one, Bytes other) { return one.len < other.len; });
  if (block.len >= shortest.len) shortest = block;
}

void LongestBlocks::remove(const void *block) {
  std::replace_if(std::begin(blocks_), std::end(blocks_), [=](Bytes each) { return each.start == block; }, Bytes{});
}

void UndoLog::add(const Action &action) {
  actions_.push_back(action);
  if (action.block_len > 0) longest_.add({action.argument, action.block_len});
  if (action.is_free) longest_.remove(action.argument);
  bytes_until_sweep_ -= action.block_len + bytes_per_entry;
}

void UndoLog::sweep() {
  // All that can throw comes first.
  OwnMap<const void *, std::size_t> allocation_by_block;
  OwnVector<std::pair<std::size_t, std::size_t>> pairs;
  for (std::size_t nth = 0; nth < actions_.size(); ++nth) {
    if (actions_[nth].block_len > 0) allocation_by_block[actions_[nth].argument] = nth;
    if (!actions_[nth].is_free) continue;
    if (const auto allocation = allocation_by_block.extract(actions_[nth].argument)) pairs.emplace_back(allocation.mapped(), nth);
  }
  for (const auto &[allocation, free] : pairs) written_.forget(actions_[allocation].argument, actions_[allocation].block_len);
  written_.drop_unwritten();
  for (const auto &[allocation, free] : pairs) {
    actions_[free].on_keep(actions_[free].argument);
    actions_[allocation] = actions_[free] = {};
  }
  const auto is_void = [](const Action &action) { return !action.on_keep && !action.on_undo; };
  actions_.erase(std::remove_if(actions_.begin(), actions_.end(), is_void), actions_.end());
  clear_indexes();
  // So that all sweeps together take time in proportion to the try's own.
  bytes_until_sweep_ = least_bytes_between_sweeps + bytes_per_entry * (actions_.size() + written_.page_count());
}

bool UndoLog::was_changed(const void *at, std::size_t len) {
  return !is_side_result(at, len) && (written_.overlaps(at, len) || was_allocated(at, len));
}

void UndoLog::remember(void *at, const void *from, std::size_t len) {
  if (longest_.hold(at)) return;
  for (hf_addr page = address(at) - address(at) % HF_PAGE_SIZE; page < address(at) + len; page += HF_PAGE_SIZE) {
    if (!written_.has(page)) written_.add(page, is_own_page(page));
  }
  written_.note(at, from, len);
}

bool UndoLog::is_own_page(hf_addr page) {
  for (; long_blocks_covered_ < actions_.size(); ++long_blocks_covered_) {
    const Action &action = actions_[long_blocks_covered_];
    if (action.block_len >= HF_PAGE_SIZE) long_blocks_.add(action.argument, action.block_len);
  }
  return long_blocks_.covers(reinterpret_cast<const void *>(page), HF_PAGE_SIZE);
}

void UndoLog::reserve_action() {
  if (actions_.size() == actions_.capacity()) actions_.reserve(2 * actions_.size() + 8);
}

bool UndoLog::was_allocated(const void *at, std::size_t len) {
  for (; actions_covered_ < actions_.size(); ++actions_covered_) {
    const Action &action = actions_[actions_covered_];
    if (action.block_len > 0) allocated_.add(action.argument, action.block_len);
  }
  return allocated_.overlaps(at, len);
}

void UndoLog::index_blocks() {
  for (; frees_covered_ < actions_.size(); ++frees_covered_) {
    const Action &action = actions_[frees_covered_];
    if (action.block_len > 0) allocation_by_block_[action.argument] = frees_covered_;
    if (action.is_free && allocation_by_block_.count(action.argument)) freed_.add(action.argument, actions_[allocation_by_block_[action.argument]].block_len);
  }
}

const Action *UndoLog::allocation_of(const void *at) {
  index_blocks();
  const auto next = allocation_by_block_.upper_bound(at);
  if (next == allocation_by_block_.begin()) return nullptr;
  const Action &action = actions_[std::prev(next)->second];
  return Bytes{action.argument, action.block_len}.hold(at, 1) ? &action : nullptr;
}

bool UndoLog::was_freed(const void *at) {
  index_blocks();
  return freed_.overlaps(at, 1);
}

UndoLog::BlocksByEnd UndoLog::live_blocks() {
  BlocksByEnd blocks;
  for (const Action &action : actions_) {
    if (action.block_len > 0 && !was_freed(action.argument)) blocks[address(action.argument) + action.block_len] = {action.argument, action.block_len};
  }
  return blocks;
}

// Only this can lead to the try's blocks from outside them.
OwnVector<Bytes> UndoLog::written_older_memory() {
  OwnVector<Bytes> stretches;
  written_.any_written([&](const void *at, std::size_t len) {
    if (!was_allocated(at, len) || !allocated_.covers(at, len)) stretches.push_back({at, len});
    return false;
  });
  return stretches;
}

Ranges UndoLog::orphans() {
  BlocksByEnd unreached = live_blocks();
  OwnVector<Bytes> reached = written_older_memory();
  for (const Action &action : actions_) {
    const bool is_runtimes = action.block_len > 0 && (action.on_keep || action.on_undo == abi::__cxa_free_exception);
    if (is_runtimes && unreached.erase(address(action.argument) + action.block_len)) reached.push_back({action.argument, action.block_len});
  }
  take_reached(unreached, std::move(reached));
  return ranges_of(unreached);
}

OwnVector<Bytes> UndoLog::dependants(const OwnVector<Bytes> &blocks, Shared shared) {
  BlocksByEnd others = live_blocks();
  for (const Bytes &block : blocks) others.erase(address(block.start) + block.len);
  BlocksByEnd reached = take_reached(others, blocks);
  if (!reached.empty() && shared == Shared::left_out) {
    // Older memory may lead to a dependant by way of any other block.
    others.insert(reached.begin(), reached.end());
    for (const auto &[end, block] : take_reached(others, written_older_memory())) reached.erase(end);
  }
  OwnVector<Bytes> found;
  for (const auto &[end, block] : reached) found.push_back(block);
  return found;
}

bool UndoLog::has_taken_pointer(const OwnVector<Bytes> &blocks) {
  if (blocks.empty()) return false;
  OwnMap<hf_addr, bool> taken;
  written_.each_changed_word([&](const void *at, hf_addr first) {
    if (!was_allocated(at, 1)) taken[first] = true;
  });
  // Nothing owns what the try has freed, so such an address is a stale one.
  for (const Action &action : actions_) {
    if (action.is_free) taken.erase(address(action.argument));
  }
  const auto can_be_owned = [](hf_addr word) {
    return holdfast::detail::is_address_in_process(word) && constants_around(reinterpret_cast<const void *>(word), 1).len == 0;
  };
  for (const Bytes &block : blocks) {
    for (std::size_t offset = 0; offset + sizeof(hf_addr) <= block.len; offset += sizeof(hf_addr)) {
      hf_addr word;
      std::memcpy(&word, static_cast<const char *>(block.start) + offset, sizeof word);
      if (taken.erase(word) && can_be_owned(word)) return true;
    }
  }
  return false;
}

OwnVector<Bytes> UndoLog::changed_variables() {
  OwnVector<Bytes> stretches = written_older_memory();
  const auto means_nothing = [](Bytes each) { return is_side_result(each.start, each.len) || is_in_standard_stream(each.start, each.len); };
  stretches.erase(std::remove_if(stretches.begin(), stretches.end(), means_nothing), stretches.end());
  return stretches;
}

bool UndoLog::changed_older_memory() {
  return written_.any_written([this](const void *at, std::size_t len) {
    return !is_side_result(at, len) && (!was_allocated(at, len) || !allocated_.covers(at, len));
  });
}

bool UndoLog::would_revert_variable(bool (*is_exempt)(const void *)) {
  return written_.any_changed([&](const void *at) { return !was_allocated(at, 1) && !is_side_result(at, 1) && !is_in_standard_stream(at, 1) && !is_exempt(at); });
}

void UndoLog::spare(const Ranges &blocks) noexcept {
  for (Action &action : actions_) {
    if (!blocks.overlaps(action.block_len > 0 ? action.argument : action.holder, 1)) continue;
    action.on_undo = action.on_keep;
    written_.forget(action.argument, action.block_len);
  }
}

void UndoLog::keep() {
  for (const Action &action : actions_) {
    if (action.on_keep) action.on_keep(action.argument);
  }
  clear();
}

// It allocates nothing, since the try may be ending for lack of memory.
bool UndoLog::is_older_variable(const void *at) const {
  const auto has_it = [=](const Action &action) { return Bytes{action.argument, action.block_len}.hold(at, 1); };
  return !is_side_result(at, 1) && !is_in_standard_stream(at, 1) && std::none_of(actions_.begin(), actions_.end(), has_it);
}

// The bytes go first, since some lie in blocks that the actions free.
void UndoLog::undo() {
  if (written_.any_overwritten([this](const void *at) { return is_older_variable(at); })) {
    stop({"a section cannot be undone, since it shares a variable with a HOLDFAST_PURE function, the program's own allocator or "
          "another thread, which has written to it too"});
  }
  written_.put_back();
  for (auto action = actions_.rbegin(); action != actions_.rend(); ++action) {
    if (action->on_undo) action->on_undo(action->argument);
  }
  clear();
}

void UndoLog::clear() {
  actions_.clear();
  written_.clear();
  longest_ = {};
  bytes_until_sweep_ = least_bytes_between_sweeps;
  clear_indexes();
}

void UndoLog::clear_indexes() {
  allocated_ = {};
  freed_ = {};
  long_blocks_ = {};
  allocation_by_block_.clear();
  frees_covered_ = 0;
  actions_covered_ = 0;
  long_blocks_covered_ = 0;
}

}  // namespace holdfast::plain
