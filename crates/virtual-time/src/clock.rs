//! The three functions of the C library through which time and chance reach a program.

#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::time::Duration;

use tokio::runtime::{Builder, LocalOptions};

/// What every clock shows when a run begins.
const START: Duration = Duration::from_secs(1_800_000_000);

thread_local! {
    static NOW: Cell<Option<Duration>> = const { Cell::new(None) };
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs `work` in virtual time, on a new thread whose random numbers follow from the seed. It may call `spawn_local`.
pub fn run<T: Send>(seed: u64, work: impl AsyncFnOnce() -> T + Send) -> T {
    let on_its_thread = || {
        NOW.set(Some(START));
        SEED.set(Some(seed));
        let is_virtual = std::time::UNIX_EPOCH.elapsed().is_ok_and(|it| it == START);
        assert!(is_virtual, "the linker has preferred the C library's clock");
        let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        runtime.expect("a runtime can be made").block_on(work())
    };
    std::thread::scope(|scope| scope.spawn(on_its_thread).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Lets time pass in which no task runs, as if the thread had lost its core.
pub fn hold_up(span: Duration) {
    NOW.set(Some(NOW.get().expect("it is called within a run") + span));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, out: *mut libc::timespec) -> c_int {
    let Some(now) = NOW.get() else {
        // SAFETY: the caller's arguments are passed on as they are.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, out) } as c_int;
    };
    // SAFETY: the caller gives room for one value.
    unsafe { out.write(libc::timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() }) };
    0
}

/// Tokio calls it when no task can run, with the time until its next timer.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    epoll: c_int,
    events: *mut libc::epoll_event,
    most: c_int,
    millis: c_int,
) -> c_int {
    // SAFETY: the caller's arguments are passed on as they are.
    let wait = |millis| unsafe { libc::epoll_pwait(epoll, events, most, millis, std::ptr::null()) };
    let Some(now) = NOW.get() else { return wait(millis) };
    let ready = wait(0);
    if ready == 0 {
        let millis = u64::try_from(millis).expect("every task waits, and none for a timer");
        NOW.set(Some(now + Duration::from_millis(millis)));
    }
    ready
}

/// Hash maps and `rand` are seeded from this.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(out: *mut u8, bytes: usize, flags: c_uint) -> isize {
    let Some(seed) = SEED.get() else {
        // SAFETY: the caller's arguments are passed on as they are.
        return unsafe { libc::syscall(libc::SYS_getrandom, out, bytes, flags) } as isize;
    };
    let mut random = fastrand::Rng::with_seed(seed);
    // SAFETY: the caller gives room for so many bytes.
    (0..bytes).for_each(|at| unsafe { out.add(at).write(random.u8(..)) });
    SEED.set(Some(random.get_seed()));
    bytes as isize
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, RandomState};
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_day_passes_exactly_and_a_seed_decides_the_random_numbers() {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        let [first, again, other] = [1, 1, 2].map(|seed| {
            run(seed, async || {
                let began = Instant::now();
                tokio::time::sleep(DAY).await;
                assert_eq!(began.elapsed(), DAY);
                RandomState::new().hash_one(0)
            })
        });
        assert!(first == again && first != other);
    }
}
