#pragma once

#ifndef HOLDFAST_PURE
#define HOLDFAST_PURE
#endif

inline long made, destroyed;

// Defined in a file that is built without the pass.
struct Foreign {
  long value;
  HOLDFAST_PURE explicit Foreign(long value);
  HOLDFAST_PURE ~Foreign();
};

// Only the definitions have the mark.
struct Marked {
  long value;
  explicit Marked(long value);
  ~Marked();
};
