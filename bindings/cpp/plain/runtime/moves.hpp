// Where the elements came from that a try has moved into the space.
//
// An exception drops a section's writes to the space, and keeps the local ones. So if their container outlives that section, they
// would be in neither place.
#pragma once

#include <cstdint>
#include <holdfast/moves.hpp>

#include "own_heap.hpp"
#include "undo_log.hpp"

namespace holdfast::plain {

using holdfast::detail::Moved;

class Moves {
 public:
  // The frames of a section's body lie below `first_frame`.
  void begin_section(hf_addr first_frame, const UndoLog &log) { sections_.push_back({first_frame, log.actions_added(), count_}); }
  void end_section() { sections_.pop_back(); }

  // Elements often go by way of a parameter or a temporary. `to` is null if they go into the space.
  void note(const void *to, const void *from, Moved what, UndoLog &log);
  void forget(const void *container) { origin_by_container_.erase(container); }
  // Call before a sweep.
  void forget_freed(UndoLog &log);

  // Whether any would be in neither place if this exception left the innermost section.
  bool are_lost(const void *exception, UndoLog &log) const;

 private:
  struct Section {
    hf_addr first_frame;
    std::uint64_t actions_before, moves_before;
  };
  struct Origin {
    // How many of the open sections had begun when its memory was made. It outlives the others.
    std::size_t depth;
    // A place in a block of the try's, or null. It outlives the section too, unless that block is freed first.
    const void *place;
  };

  bool is_in_frames(const void *at) const { return address(__builtin_frame_address(0)) <= address(at) && address(at) < sections_.front().first_frame; }
  Origin origin_of(const void *from, Moved what, UndoLog &log) const;
  Origin with_earlier(Origin origin, const void *container, UndoLog &log) const;

  OwnVector<Section> sections_;
  OwnMap<const void *, Origin> origin_by_container_;
  // Of the moves into the space: how many there are, and the number of the last for each part of an origin.
  std::uint64_t count_ = 0;
  OwnMap<std::size_t, std::uint64_t> last_by_depth_;
  OwnMap<const void *, std::uint64_t> last_by_place_;
};

}  // namespace holdfast::plain
