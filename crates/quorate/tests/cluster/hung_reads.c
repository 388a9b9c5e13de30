// Preloaded into a node by `floods.rs` and `bad_blocks/checks.rs`. Reads of the store's tables and blobs hang while the file in HANG_READS exists.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int holds_rows(int descriptor) {
    char link[32], name[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const char *extension = readlink(link, name, sizeof name - 1) > 0 ? strrchr(name, '.') : NULL;
    return extension && (strcmp(extension, ".sst") == 0 || strcmp(extension, ".blob") == 0);
}

ssize_t pread(int descriptor, void *buffer, size_t count, off_t offset) {
    while (access(getenv("HANG_READS"), F_OK) == 0 && holds_rows(descriptor)) {
        sleep(1);
    }
    return syscall(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    return pread(descriptor, buffer, count, offset);
}

// The kernel has none of it in memory meanwhile.
ssize_t preadv2(int descriptor, const struct iovec *into, int count, off_t offset, int flags) {
    if (access(getenv("HANG_READS"), F_OK) == 0) {
        errno = EAGAIN;
        return -1;
    }
    return syscall(SYS_preadv2, descriptor, into, count, offset, 0L, flags);
}
