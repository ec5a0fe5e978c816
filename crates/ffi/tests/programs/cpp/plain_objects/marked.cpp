#include <holdfast/plain.hpp>

#include "parts.hpp"

HOLDFAST_PURE Marked::Marked(long value) : value(value) { ++made; }
HOLDFAST_PURE Marked::~Marked() { ++destroyed; }
