// Preloaded into a node by `bad_blocks.rs`. Reads of the sector in the middle of one file fail with EIO.
// That file is whichever has a hard link at the path in BAD_FILE, and no file while nothing is there.
// If there is a file at BAD_PLACE, its length is the offset of the bad sector instead.
// With KERNEL_HAS_IT, only direct reads fail, as if the kernel had cached the sector before it went bad.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { SECTOR = 4096 };

ssize_t pread(int descriptor, void *buffer, size_t count, off_t offset) {
    struct stat bad, file, place;
    int is_cached = getenv("KERNEL_HAS_IT") && !(fcntl(descriptor, F_GETFL) & O_DIRECT);
    if (!is_cached && stat(getenv("BAD_FILE"), &bad) == 0 && fstat(descriptor, &file) == 0 && file.st_ino == bad.st_ino) {
        int has_place = getenv("BAD_PLACE") && stat(getenv("BAD_PLACE"), &place) == 0;
        off_t sector = (has_place ? place.st_size : bad.st_size / 2) / SECTOR * SECTOR;
        if (offset < sector + SECTOR && sector < offset + (off_t)count) {
            errno = EIO;
            return -1;
        }
    }
    return syscall(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    return pread(descriptor, buffer, count, offset);
}

// The kernel has none of it in memory meanwhile.
ssize_t preadv2(int descriptor, const struct iovec *into, int count, off_t offset, int flags) {
    if (access(getenv("BAD_FILE"), F_OK) == 0) {
        errno = EAGAIN;
        return -1;
    }
    return syscall(SYS_preadv2, descriptor, into, count, offset, 0L, flags);
}
