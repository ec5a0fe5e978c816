/* Notes in $DIRS_LOG each directory that is made, and each file or directory that is flushed. It changes nothing. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void note(const char *what, const char *path) {
  char whole[PATH_MAX];
  int log = open(getenv("DIRS_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (realpath(path, whole)) dprintf(log, "%s %s\n", what, whole);
  close(log);
}

int mkdir(const char *path, mode_t mode) {
  int result = syscall(SYS_mkdirat, AT_FDCWD, path, mode);
  if (result == 0) note("made", path);
  return result;
}

int fsync(int file) {
  char path[64];
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  note("flushed", path);
  return syscall(SYS_fsync, file);
}
