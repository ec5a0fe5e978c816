#include "trace.hpp"

#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <cstdio>
#include <utility>

namespace holdfast::plain {

Trace Trace::from_here(hf_addr first_frame) {
  struct Walk {
    Trace trace;
    std::size_t depth;
    hf_addr first_frame;
  } walk{{}, 0, first_frame};
  const auto visit = [](_Unwind_Context *frame, void *argument) {
    Walk &walk = *static_cast<Walk *>(argument);
    // The callers' frames may not be fit to walk: a greenlet's first one leads into another's stack.
    if (_Unwind_GetCFA(frame) > walk.first_frame) return _URC_END_OF_STACK;
    walk.trace.calls_[walk.depth++] = _Unwind_GetIP(frame) - 1;
    return walk.depth < walk.trace.calls_.size() ? _URC_NO_REASON : _URC_END_OF_STACK;
  };
  _Unwind_Backtrace(visit, &walk);
  return walk.trace;
}

std::string Trace::advice(const char *did) const {
  std::string command;
  const link_map *last = nullptr;
  for (const std::uintptr_t call : calls_) {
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
  return command.empty() ? "" : std::string(". With -g, this shows the lines that ") + did + ':' + command;
}

}  // namespace holdfast::plain
