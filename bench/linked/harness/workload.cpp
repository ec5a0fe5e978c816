#include "workload.hpp"

namespace bench {

void read_bytes(Section &section, hf_addr from, void *into, u64 len) {
  if (len == 0) return;
  section.prefetch({{from, len}});
  section.read(from, into, len);
}

}  // namespace bench
