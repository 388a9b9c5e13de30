// A library that the check preloads into every node, to stand for the node's machine.
//
// It can fill the disk, hold syncs back, set the wall clock and hold the others back, and it notes which writes and new
// files have not been synced, so that a power cut can undo those and no others. It knows nothing about the store's
// files. It sees only calls that go through the C library. ../machine.go is the other half.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The function that this library hides.
#define REAL(name)                                    \
    ({                                                \
        static __typeof__(name) *real;                \
        if (!real) real = dlsym(RTLD_NEXT, #name);    \
        real;                                         \
    })

// A file that the check writes while the node runs. All zeros means a healthy machine.
static struct controls {
    _Atomic int64_t clock_offset_seconds;
    // Unless this is zero, a sync hangs if its thread has written that many bytes since its last one.
    _Atomic int64_t hold_syncs_from;
    _Atomic int64_t disk_full, bytes_left;
    // Unless this is zero, overwriting takes room too, as on a file system that copies on write.
    _Atomic int64_t copy_on_write;
    // The library counts the writes that it has refused for lack of room.
    _Atomic int64_t refused_writes;
    // How long the monotonic and boot clocks have stood still. It changes only while the node is stopped.
    _Atomic int64_t lost_nanoseconds;
    // What the wall clock is wrong by, beyond whole seconds.
    _Atomic int64_t clock_offset_nanoseconds;
} *controls;

// One write that has not been synced. The bytes that it overwrote follow it.
struct unsynced {
    int64_t offset, length, overwritten;
};

// The node's data folder, and the folder that has its controls and its lists of unsynced writes.
static char data[PATH_MAX], machine[PATH_MAX];

static _Thread_local int64_t written_since_sync;

// Only a process with `--config HOME/node.toml` is a node. Others inherit the library and are left alone.
__attribute__((constructor)) static void attach(int count, char **arguments) {
    const char *machines = getenv("QUORATE_CHECK_MACHINES");
    char home[PATH_MAX], path[PATH_MAX + 32];
    int at = 1;
    while (at < count && strcmp(arguments[at - 1], "--config")) at++;
    if (!machines || at >= count || !realpath(arguments[at], home)) return;
    *strrchr(home, '/') = 0;
    snprintf(data, sizeof data, "%s/data/", home);
    snprintf(machine, sizeof machine, "%s%s", machines, strrchr(home, '/'));
    mkdir(machine, 0700);
    snprintf(path, sizeof path, "%s/controls", machine);
    int file = open(path, O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, sizeof *controls)) abort();
    controls = mmap(NULL, sizeof *controls, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (controls == MAP_FAILED) abort();
    close(file);
}

// An open file in the data folder.
struct data_file {
    struct stat status;
    // A path that opens the file again, and the path of its list of unsynced writes.
    char self[32], list[PATH_MAX + 32];
};

static int is_data_file(int descriptor, struct data_file *file) {
    char path[PATH_MAX];
    if (!controls || fstat(descriptor, &file->status) || !S_ISREG(file->status.st_mode)) return 0;
    snprintf(file->self, sizeof file->self, "/proc/self/fd/%d", descriptor);
    snprintf(file->list, sizeof file->list, "%s/%ju", machine, (uintmax_t)file->status.st_ino);
    ssize_t length = readlink(file->self, path, sizeof path), prefix = strlen(data);
    return length > prefix && !memcmp(path, data, prefix);
}

// Takes up to `wanted` bytes of what is left on the disk, and returns how many it got.
static int64_t take_room(int64_t wanted) {
    if (!controls->disk_full) return wanted;
    int64_t left = atomic_fetch_sub(&controls->bytes_left, wanted);
    return left < 0 ? 0 : left < wanted ? left : wanted;
}

// The note is made before the write, so a sync that covers the write also removes the note.
static void note_unsynced(struct data_file *file, struct unsynced entry) {
    char *old = malloc(entry.overwritten + 1);
    if (entry.overwritten) {
        int source = open(file->self, O_RDONLY | O_CLOEXEC);
        if (pread(source, old, entry.overwritten, entry.offset) != entry.overwritten) entry.length = 0;
        close(source);
    }
    // An empty file may have the inode number of a deleted one, whose list is then stale.
    int list = open(file->list, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | (file->status.st_size ? 0 : O_TRUNC), 0600);
    struct iovec parts[] = {{&entry, sizeof entry}, {old, entry.overwritten}};
    if (entry.length) REAL(writev)(list, parts, 2);
    close(list);
    free(old);
}

// Returns how many bytes of a write fit on the disk, or -1 if none do. A negative offset means the file's position.
static ssize_t admit(int descriptor, int64_t length, int64_t offset) {
    struct data_file file;
    if (!length || !is_data_file(descriptor, &file)) return length;
    int flags = fcntl(descriptor, F_GETFL);
    if (flags & O_APPEND) offset = file.status.st_size;
    if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
    int64_t within = file.status.st_size > offset ? file.status.st_size - offset : 0;
    int64_t overwritten = within < length ? within : length;
    int64_t has_room = controls->copy_on_write ? 0 : overwritten, wanted = length;
    length = has_room + take_room(length - has_room);
    // The kernel takes a direct write only in whole sectors.
    if (length < wanted && (flags & O_DIRECT)) length -= length % 512;
    if (!length) return controls->refused_writes++, errno = ENOSPC, -1;
    if (overwritten > length) overwritten = length;
    written_since_sync += length;
    if (flags & O_DSYNC) unlink(file.list);
    else note_unsynced(&file, (struct unsynced){offset, length, overwritten});
    return length;
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    ssize_t fits = admit(descriptor, length, -1);
    return fits < 0 ? -1 : REAL(write)(descriptor, bytes, fits);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t offset) {
    ssize_t fits = admit(descriptor, length, offset);
    return fits < 0 ? -1 : REAL(pwrite)(descriptor, bytes, fits, offset);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return pwrite(descriptor, bytes, length, offset);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    struct data_file file;
    if (!is_data_file(descriptor, &file)) return REAL(writev)(descriptor, parts, count);
    ssize_t total = 0;
    for (int i = 0; i < count; i++) {
        ssize_t written = write(descriptor, parts[i].iov_base, parts[i].iov_len);
        if (written < 0) return total ? total : -1;
        total += written;
        if ((size_t)written < parts[i].iov_len) break;
    }
    return total;
}

// Lists the entries of a folder that has just been synced, as lines of an inode number and a name.
static void note_synced_names(int descriptor) {
    static pthread_mutex_t one_at_a_time = PTHREAD_MUTEX_INITIALIZER;
    char self[32], draft[PATH_MAX + 32], list[PATH_MAX + 32];
    struct stat status;
    if (!controls || fstat(descriptor, &status) || !S_ISDIR(status.st_mode)) return;
    snprintf(self, sizeof self, "/proc/self/fd/%d", descriptor);
    snprintf(draft, sizeof draft, "%s/draft", machine);
    snprintf(list, sizeof list, "%s/%ju.names", machine, (uintmax_t)status.st_ino);
    pthread_mutex_lock(&one_at_a_time);
    DIR *folder = opendir(self);
    FILE *names = fopen(draft, "we");
    for (struct dirent *entry; folder && names && (entry = readdir(folder));) {
        if (entry->d_type != DT_DIR) fprintf(names, "%ju %s\n", (uintmax_t)entry->d_ino, entry->d_name);
    }
    if (!names || fclose(names) || !folder || rename(draft, list)) unlink(list);
    if (folder) closedir(folder);
    pthread_mutex_unlock(&one_at_a_time);
}

// A write that races with the sync counts as synced too, which a real disk is free to make true.
static int sync_file(int descriptor, int (*real_sync)(int)) {
    struct data_file file;
    if (!is_data_file(descriptor, &file)) {
        if (real_sync(descriptor)) return -1;
        note_synced_names(descriptor);
        return 0;
    }
    while (controls->hold_syncs_from && written_since_sync >= controls->hold_syncs_from) usleep(1000);
    written_since_sync = 0;
    if (real_sync(descriptor)) return -1;
    unlink(file.list);
    return 0;
}

int fsync(int descriptor) { return sync_file(descriptor, REAL(fsync)); }

int fdatasync(int descriptor) { return sync_file(descriptor, REAL(fdatasync)); }

static int64_t lost_by(clockid_t clock) {
    int stops = clock == CLOCK_BOOTTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW;
    return controls && stops ? controls->lost_nanoseconds : 0;
}

static struct timespec shifted(struct timespec time, int64_t nanoseconds) {
    const int64_t second = 1000000000;
    if (time.tv_sec > INT64_MAX / 2) return time;
    int64_t part = time.tv_nsec + nanoseconds % second + second;
    return (struct timespec){time.tv_sec + nanoseconds / second + part / second - 1, part % second};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int64_t lost;
    int failed;
    do { // The node may be stopped between the two readings.
        lost = lost_by(clock);
        failed = REAL(clock_gettime)(clock, now);
    } while (lost != lost_by(clock));
    if (lost) *now = shifted(*now, -lost);
    if (controls && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        *now = shifted(*now, controls->clock_offset_nanoseconds);
        now->tv_sec += controls->clock_offset_seconds;
    }
    return failed;
}

// The kernel compares a deadline with the true clock. RocksDB computes its deadlines from
// gettimeofday, which is left true, and the C++ library from clock_gettime, which is not.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    struct timespec meant = *deadline;
    int64_t offset = controls ? controls->clock_offset_seconds : 0, ahead = meant.tv_sec - time(NULL);
    if (llabs(ahead - offset) < llabs(ahead)) meant.tv_sec -= offset;
    return REAL(pthread_cond_timedwait)(condition, mutex, &meant);
}

// The other waits for a moment of a clock that may have stood still. Rust's library makes its own through syscall.
int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock, const struct timespec *deadline) {
    struct timespec meant = shifted(*deadline, lost_by(clock));
    return REAL(pthread_cond_clockwait)(condition, mutex, clock, &meant);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    struct timespec meant = shifted(*time, flags & TIMER_ABSTIME ? lost_by(clock) : 0);
    return REAL(clock_nanosleep)(clock, flags, &meant, left);
}

long syscall(long number, ...) {
    long with[6];
    va_list arguments;
    va_start(arguments, number);
    for (int i = 0; i < 6; i++) with[i] = va_arg(arguments, long);
    va_end(arguments);
    struct timespec meant;
    if (number == SYS_futex && ((int)with[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && with[3]) {
        meant = shifted(*(struct timespec *)with[3], lost_by(CLOCK_MONOTONIC));
        with[3] = (long)&meant;
    }
    return REAL(syscall)(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}
