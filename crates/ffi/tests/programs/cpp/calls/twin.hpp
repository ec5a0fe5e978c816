#pragma once
#include <holdfast/plain.hpp>

struct Answer {
  int number;
  pid_t pid;
};

HOLDFAST_PURE static pid_t pure_pid() { return getpid(); }

extern "C" Answer twins_answer(const std::int64_t *busy);
