#pragma once
#include <holdfast.hpp>

struct Answer {
  int number;
  pid_t pid;
};

extern "C" Answer twins_answer(const holdfast::Space &space, hf_addr busy);
