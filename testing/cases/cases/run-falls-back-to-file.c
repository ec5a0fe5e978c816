// A site on which no subfolder of a backup can be made.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>

int mkdir(const char *path, mode_t mode) {
    if (!strstr(path, "/parts-")) return mkdirat(AT_FDCWD, path, mode);
    errno = EMLINK;
    return -1;
}
