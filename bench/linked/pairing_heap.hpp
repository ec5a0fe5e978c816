// An exact priority queue as a user would write it: a pairing heap of separately allocated entries.
#pragma once

#include "harness/update.hpp"

namespace bench {

struct Entry {
  u64 due;
  hf_addr shipment;
  // Its first child, and its parent's next.
  Ptr<Entry> child, sibling;
  u64 rest_of_line[4];
};

struct Head {
  Ptr<Entry> root;
  u64 size;
  u64 rest_of_line[6];
};

static_assert(sizeof(Entry) == LINE && sizeof(Head) == LINE);

class PairingHeap {
 public:
  PairingHeap(Memory &memory, Ptr<Head> head) : memory_(memory), head_(head) {}

  std::optional<Entry> top() {
    const Ptr<Entry> root = memory_.load(head_).root;
    return root ? std::optional(memory_.load(root)) : std::nullopt;
  }

  void push(u64 due, hf_addr shipment) {
    Head head = memory_.load(head_);
    Held root{memory_.alloc<Entry>(head_.addr()), Entry{due, shipment, nullptr, nullptr, {}}};
    if (head.root) root = meld(hold(head.root), root);
    head.root = put_back(root);
    head.size += 1;
    memory_.store(head_, head);
  }

  std::optional<Entry> pop() {
    Head head = memory_.load(head_);
    if (!head.root) return std::nullopt;
    const Entry top = memory_.load(head.root);
    memory_.free(head.root);
    head.root = meld_siblings(top.child);
    head.size -= 1;
    memory_.store(head_, head);
    return top;
  }

 private:
  // The root of a heap, with changes that are not yet written.
  struct Held {
    Ptr<Entry> at;
    Entry entry;
  };

  Held hold(Ptr<Entry> at) { return {at, memory_.load(at)}; }

  Ptr<Entry> put_back(const Held &held) {
    memory_.store(held.at, held.entry);
    return held.at;
  }

  Held meld(Held first, Held second) {
    if (second.entry.due < first.entry.due) std::swap(first, second);
    second.entry.sibling = first.entry.child;
    first.entry.child = put_back(second);
    return first;
  }

  // In pairs from the left, and then into one from the right.
  Ptr<Entry> meld_siblings(Ptr<Entry> next) {
    const auto take = [&] {
      Held held = hold(next);
      next = std::exchange(held.entry.sibling, nullptr);
      return held;
    };
    std::vector<Held> pairs;
    while (next) {
      const Held first = take();
      pairs.push_back(next ? meld(first, take()) : first);
    }
    if (pairs.empty()) return nullptr;
    Held root = pairs.back();
    for (u64 nth = pairs.size() - 1; nth-- > 0;) root = meld(pairs[nth], root);
    return put_back(root);
  }

  Memory &memory_;
  const Ptr<Head> head_;
};

}  // namespace bench
