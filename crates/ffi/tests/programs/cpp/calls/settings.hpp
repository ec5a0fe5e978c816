// Constants to the compiler, which each process sets for itself as it starts.
#pragma once

struct Settings {
  long pid, rest[20];
  static const long first_pid;
};

extern const long started_as;
extern const Settings settings;
// This one is the same in all.
extern const long answer;
