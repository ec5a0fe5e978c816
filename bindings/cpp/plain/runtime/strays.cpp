#include "strays.hpp"

#include <cstring>

#include "guard.hpp"

namespace holdfast::plain {

void Strays::note_pointer(hf_addr at, std::uintptr_t pointer) {
  if (holdfast::detail::is_address_in_process(pointer)) by_place_[at] = {pointer, true};
}

void Strays::note_bytes(hf_addr at, const void *bytes, std::size_t len, UndoLog &log) {
  for (std::size_t offset = -at % sizeof(void *); offset + sizeof(void *) <= len; offset += sizeof(void *)) {
    const void *word;
    std::memcpy(&word, static_cast<const char *>(bytes) + offset, sizeof word);
    // The heap of an executable with fixed addresses is so low that everyday numbers would lead into it.
    if (address(word) <= UINT32_MAX || !log.was_allocated(word, 1)) continue;
    Stray &stray = by_place_[at + offset];
    if (stray.word != address(word)) stray = {address(word), false};
  }
}

void Strays::note_free(hf_addr block, std::size_t len) { by_place_.erase(by_place_.lower_bound(block), by_place_.lower_bound(block + len)); }

}  // namespace holdfast::plain
