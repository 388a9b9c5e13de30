//! What the lab asks of Linux beyond the standard library, and all of its unsafe code.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use nix::libc;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use nix::unistd::{getpid, getppid};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Has the kernel kill the child, even a paused one, when the *thread* that spawns it ends.
pub fn tie_to_this_thread(command: &mut Command) {
    let parent = getpid();
    let tie = move || {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() == parent { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec, the closure makes two system calls and allocates nothing.
    unsafe { command.pre_exec(tie) };
}

/// Gives the child a listening socket, in the way that systemd does. The command keeps it open.
pub fn pass_listener(command: &mut Command, socket: std::net::TcpListener) {
    const FIRST_PASSED: libc::c_int = 3;
    command.env("LISTEN_FDS", "1").env_remove("LISTEN_PID");
    // SAFETY: between fork and exec, the closure makes two system calls, which take no pointer, and allocates nothing.
    unsafe {
        command.pre_exec(move || {
            let has_failed = libc::dup2(socket.as_raw_fd(), FIRST_PASSED) < 0
                || libc::fcntl(FIRST_PASSED, libc::F_SETFD, 0) < 0;
            if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
        })
    };
}

/// Has the current runtime say when `fd` can be read.
pub fn watch(fd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as its new owner lives.
    Ok(unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE) }?)
}

/// A real network, or a real client, does not slow down when the nodes are busy. Only root is granted this.
pub fn prefer_this_thread() {
    // SAFETY: the call takes no pointer. On Linux, 0 names the calling thread.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -15) };
}

/// The emulator holds two sockets for each connection, and the usual soft limit is 1,024.
pub fn raise_file_limit() {
    if let Ok((_, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard, hard);
    }
}

/// The folders in /proc of a process's threads.
pub fn threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Whether any thread can still run. SIGSTOP reaches them one by one.
pub fn can_run(pid: u32) -> bool {
    threads(pid)
        .filter_map(|thread| std::fs::read_to_string(thread.join("stat")).ok())
        .any(|stat| stat.rsplit_once(") ").is_some_and(|(_, state)| !state.starts_with(['T', 't', 'Z', 'X'])))
}
