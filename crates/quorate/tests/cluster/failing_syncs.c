// Preloaded into a node. While the file that FAIL_SYNCS names exists, every sync fails as on a broken disk.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_or_fail(long call, int file) {
    if (access(getenv("FAIL_SYNCS"), F_OK) != 0) return syscall(call, file);
    errno = EIO;
    return -1;
}

int fsync(int file) { return sync_or_fail(SYS_fsync, file); }
int fdatasync(int file) { return sync_or_fail(SYS_fdatasync, file); }
