// The blocks of the space that inner sections allocated before they threw. A local pointer to one may live on, and must not be saved.
//
// The newest stay allocated until the body ends. Otherwise the try would use their addresses again, and nothing could tell.
#pragma once

#include <algorithm>
#include <optional>

#include "guard.hpp"
#include "own_heap.hpp"

namespace holdfast::plain {

class DroppedBlocks {
 public:
  void add(hf_range block) {
    oldest_first_.push_back(block);
    bytes_ += block.len;
  }

  // The next to free, if there are too many, or if any is left once the body `has_ended`.
  std::optional<hf_addr> release(bool has_ended) {
    if (oldest_first_.empty() || (!has_ended && oldest_first_.size() <= most_blocks && bytes_ <= most_bytes)) return std::nullopt;
    const hf_range block = oldest_first_.front();
    oldest_first_.erase(oldest_first_.begin());
    bytes_ -= block.len;
    return block.addr;
  }

  bool hold(hf_addr addr) const {
    return std::any_of(oldest_first_.begin(), oldest_first_.end(), [=](const hf_range &block) { return addr - block.addr < block.len; });
  }

 private:
  static constexpr std::size_t most_blocks = 64, most_bytes = 1 << 20;

  OwnVector<hf_range> oldest_first_;
  std::size_t bytes_ = 0;
};

}  // namespace holdfast::plain
