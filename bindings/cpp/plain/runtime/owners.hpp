// The owners (see ../abi.hpp) outside the space that a try has changed, and that outlive a section of it.
//
// An exception drops a section's writes to the space, and keeps the local ones. So these owners must then hold the very blocks of the
// space that they held when it began. One more is also back where it came from, or is not allocated. One fewer is nowhere.
#pragma once

#include "../abi.hpp"
#include "guard.hpp"
#include "own_heap.hpp"
#include "undo_log.hpp"

namespace holdfast::plain {

class Owners {
 public:
  // The frames of a section's body lie below `first_frame`.
  void begin_try(hf_addr first_frame);
  void begin_inner(hf_addr first_frame);
  void end_inner();

  void note(const void *owner, holdfast_plain_owner_event event);
  // Nobody misses a block that the program has deleted.
  void note_free(hf_addr block, std::size_t len);
  // Of those whose own memory the try has freed, it keeps only what they held at first.
  void forget_freed(UndoLog &log);

  // For the innermost section.
  bool hold_what_they_held() const;

 private:
  struct Owner {
    hf_addr first_held;
    bool is_alive;
  };
  struct Section {
    hf_addr first_frame = 0;
    OwnMap<const void *, Owner> by_place;

    bool ends_before(const void *owner) const { return address(owner) < address(__builtin_frame_address(0)) || first_frame <= address(owner); }
  };

  Section innermost_;
  OwnVector<Section> outer_;
  // For each block that one of them held at first.
  OwnMap<hf_addr, bool> is_deleted_;
};

}  // namespace holdfast::plain
