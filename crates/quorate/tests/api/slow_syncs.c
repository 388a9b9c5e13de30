// Preloaded into a node by `revocation.rs`. Every sync takes a tenth of a second, whatever the real disk would take.

#include <unistd.h>

int fsync(int descriptor) {
    return usleep(100000), 0;
}

int fdatasync(int descriptor) {
    return fsync(descriptor);
}
