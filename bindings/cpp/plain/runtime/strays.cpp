#include "strays.hpp"

#include <cstring>

#include "guard.hpp"

namespace holdfast::plain {

Strays::Stray Strays::stored_here(Evidence evidence) {
  return {evidence, ++count_ <= max_traced ? Trace::from_here(first_frame_) : Trace(), {}};
}

void Strays::note_pointer(hf_addr at, std::uintptr_t pointer, const holdfast_plain_pointer_row &row) {
  if (!holdfast::detail::is_address_in_process(pointer)) return;
  (by_store_[{at, pointer}] = stored_here(typed)).row = row;
}

void Strays::note_bytes(hf_addr at, const void *bytes, std::size_t len, UndoLog &log, Evidence evidence) {
  for (std::size_t offset = -at % sizeof(void *); offset + sizeof(void *) <= len; offset += sizeof(void *)) {
    const void *word;
    std::memcpy(&word, static_cast<const char *>(bytes) + offset, sizeof word);
    // The heap of an executable with fixed addresses is so low that everyday numbers would lead into it.
    if (address(word) <= UINT32_MAX || !log.was_allocated(word, 1)) continue;
    const Store store{at + offset, address(word)};
    const auto known = by_store_.find(store);
    if (known == by_store_.end() || known->second.evidence < evidence) by_store_[store] = stored_here(evidence);
  }
}

void Strays::note_copy(Store original, hf_addr to) {
  const Stray &stray = by_store_.at(original);
  Stray &copy = by_store_.try_emplace({to, original.second}, stray).first->second;
  // It may have left its optional behind.
  copy.row = {};
  copy.evidence = std::max(copy.evidence, stray.evidence);
}

void Strays::forget_freed(UndoLog &log) {
  erase_where(by_store_, [&](const auto &entry) { return entry.second.evidence != typed && log.was_freed(reinterpret_cast<const void *>(entry.first.second)); });
}

void Strays::note_free(hf_addr block, std::size_t len) { by_store_.erase(by_store_.lower_bound({block, 0}), by_store_.lower_bound({block + len, 0})); }

}  // namespace holdfast::plain
