// Preloaded into a node by `late_writes.rs`. It makes a pause of the process look like a suspension of its machine:
// CLOCK_MONOTONIC leaves out any gap of over four seconds between two readings, and CLOCK_BOOTTIME does not.
// With -DSTOPS_BOOT_CLOCK=1 both do, as when a hypervisor pauses the machine.
// The processes that have OWN_MACHINE in their environment give their clock another name than the rest do.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const long long SECOND = 1000000000;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long long last, left_out;

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_MONOTONIC && !(STOPS_BOOT_CLOCK && clock == CLOCK_BOOTTIME)) {
        return syscall(SYS_clock_gettime, clock, time);
    }
    pthread_mutex_lock(&lock);
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, time);
    long long now = time->tv_sec * SECOND + time->tv_nsec;
    left_out += last && now - last > 4 * SECOND ? now - last : 0;
    last = now;
    *time = (struct timespec){(now - left_out) / SECOND, (now - left_out) % SECOND};
    pthread_mutex_unlock(&lock);
    return 0;
}

int open64(const char *path, int flags, int mode) {
    const int here = -100; // AT_FDCWD, whose header would declare this function.
    int names_clock = getenv("OWN_MACHINE") && !strcmp(path, "/proc/self/timens_offsets");
    return syscall(SYS_openat, here, names_clock ? "/proc/version" : path, flags, mode);
}
