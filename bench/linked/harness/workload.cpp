#include "workload.hpp"

namespace bench {

void Ticket::sign(Section &section, u64 effect) const {
  section.add(receipt.field(&Receipt::updates), 1);
  section.add(receipt.field(&Receipt::tokens), static_cast<std::int64_t>(token));
  section.add(receipt.field(&Receipt::effects), static_cast<std::int64_t>(effect));
}

void read_bytes(Section &section, hf_addr from, void *into, u64 len) {
  if (len == 0) return;
  section.prefetch({{from, len}});
  section.read(from, into, len);
}

}  // namespace bench
