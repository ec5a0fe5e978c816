#include "strays.hpp"

#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <cstdio>
#include <cstring>

#include "guard.hpp"

namespace holdfast::plain {

Strays::Stray Strays::stored_here(Evidence evidence) {
  struct Walk {
    Stray stray;
    std::size_t depth;
    hf_addr first_frame;
  } walk{{evidence, {}, {}}, 0, first_frame_};
  const auto visit = [](_Unwind_Context *frame, void *argument) {
    Walk &walk = *static_cast<Walk *>(argument);
    // The callers' frames may not be fit to walk: a greenlet's first one leads into another's stack.
    if (_Unwind_GetCFA(frame) > walk.first_frame) return _URC_END_OF_STACK;
    walk.stray.calls[walk.depth++] = _Unwind_GetIP(frame) - 1;
    return walk.depth < walk.stray.calls.size() ? _URC_NO_REASON : _URC_END_OF_STACK;
  };
  if (++count_ <= max_traced) _Unwind_Backtrace(visit, &walk);
  return walk.stray;
}

std::string Strays::Stray::trace() const {
  std::string command;
  const link_map *last = nullptr;
  for (const std::uintptr_t call : calls) {
    Dl_info found;
    link_map *module;
    if (!dladdr1(reinterpret_cast<void *>(call), &found, reinterpret_cast<void **>(&module), RTLD_DL_LINKMAP)) break;
    if (std::exchange(last, module) != module) {
      command += command.empty() ? " addr2line -ipse '" : "; addr2line -ipse '";
      for (const char *letter = found.dli_fname; *letter; ++letter) command += *letter == '\'' ? "'\\''" : std::string(1, *letter);
      command += '\'';
    }
    char offset[24];
    std::snprintf(offset, sizeof offset, " %#lx", call - module->l_addr);
    command += offset;
  }
  return command.empty() ? "" : ". With -g, this shows the lines that stored it:" + command;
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
