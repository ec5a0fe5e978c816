// Where a type has pointers, so that the runtime can keep those to a process's own memory out of the space.
#pragma once

#include <string>
#include <vector>

#include "../abi.hpp"
#include "names.hpp"

namespace holdfast::policy {

using PointerRows = std::vector<holdfast_plain_pointer_row>;

// Of arrays within arrays, the rows run along the longer.
inline PointerRows pointers_in_array(const PointerRows &element, std::size_t stride, std::size_t count) {
  PointerRows rows;
  for (const auto &row : element) {
    if (row.count * row.stride == stride) {
      rows.push_back({row.offset, row.stride, row.count * count});
    } else if (row.count <= count) {
      for (std::size_t nth = 0; nth < row.count; ++nth) rows.push_back({row.offset + nth * row.stride, stride, count});
    } else {
      for (std::size_t nth = 0; nth < count; ++nth) rows.push_back({row.offset + nth * stride, row.stride, row.count});
    }
  }
  return rows;
}

// `std::copy` and its kin hand their work to `memmove` or `memcpy`. Only in their headers is that sure to be of whole elements.
inline bool copies_whole_elements(const std::string &file) {
  return matches(file, {"*/bits/stl_algobase.h", "*/bits/ranges_algobase.h", "*/bits/stl_uninitialized.h"});
}

}  // namespace holdfast::policy
