// Where a type has pointers, so that the runtime can keep those to a process's own memory out of the space.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "../abi.hpp"
#include "names.hpp"

namespace holdfast::policy {

using PointerRows = std::vector<holdfast_plain_pointer_row>;

inline holdfast_plain_pointer_row moved(holdfast_plain_pointer_row row, std::size_t offset, std::size_t stride, std::size_t count) {
  row.offset = offset;
  row.stride = stride;
  row.count = count;
  return row;
}

inline void add_part(PointerRows &whole, const PointerRows &part, std::size_t start) {
  for (const auto &row : part) whole.push_back(moved(row, start + row.offset, row.stride, row.count));
}

inline PointerRows wide_number() { return {{0, 0, 1, holdfast_plain_pointer_row::number}}; }

// Of arrays within arrays, the rows run along the longer.
inline PointerRows pointers_in_array(const PointerRows &element, std::size_t stride, std::size_t count) {
  PointerRows rows;
  for (const auto &row : element) {
    // An array's unused end is full of stale addresses.
    if (row.kind == row.number) continue;
    if (row.count * row.stride == stride) {
      rows.push_back(moved(row, row.offset, row.stride, row.count * count));
    } else if (row.count <= count) {
      for (std::size_t nth = 0; nth < row.count; ++nth) rows.push_back(moved(row, row.offset + nth * row.stride, stride, count));
    } else {
      for (std::size_t nth = 0; nth < count; ++nth) rows.push_back(moved(row, row.offset + nth * stride, row.stride, row.count));
    }
  }
  return rows;
}

// For what a std::optional or a std::variant holds at its start, while its byte at `tag_offset` is `value`.
inline void add_alternative(PointerRows &whole, const PointerRows &alternative, std::size_t tag_offset, int value) {
  for (const auto &row : alternative) {
    for (std::size_t nth = 0; nth < row.count; ++nth) {
      auto &one = whole.emplace_back(moved(row, row.offset + nth * row.stride, 0, 1));
      auto *const tag = std::find_if(std::begin(one.tags), std::end(one.tags), [](const auto &each) { return each.distance == 0; });
      if (tag == std::end(one.tags)) one.kind = one.unsure;
      else *tag = {static_cast<std::int32_t>(tag_offset - one.offset), value};
    }
  }
}

// `std::copy` and its kin hand their work to `memmove` or `memcpy`. Only in their headers is that sure to be of whole elements.
inline bool copies_whole_elements(const std::string &file) {
  return matches(file, {"*/bits/stl_algobase.h", "*/bits/ranges_algobase.h", "*/bits/stl_uninitialized.h"});
}

}  // namespace holdfast::policy
