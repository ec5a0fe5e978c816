#include "settings.hpp"

#include <unistd.h>

const long started_as = getpid();
const Settings settings{getpid(), {}};
const long Settings::first_pid = getpid();
const long answer = 42;
