// Whether this thread is checking the disk. `src/check.rs` says what that means.

#pragma once

inline thread_local bool is_checking_disk = false;
