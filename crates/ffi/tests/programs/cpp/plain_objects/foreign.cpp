#include "parts.hpp"

Foreign::Foreign(long value) : value(value) { ++made; }
Foreign::~Foreign() { ++destroyed; }
