//! `quorate serve` recognizes a library's copy of a commit as a gateway does.

use tempfile::TempDir;

use super::lost_answers::{GO, Program, UNKNOWN, assert_taken_for_a_copy, increment};
use super::*;
use crate::serve::Server;

const PYTHON: [&str; 2] = ["grpc-python/1.86.1", "gl-python/3.11.7 gapic/2.27.0"];

#[tokio::test]
async fn a_single_node_refuses_only_the_commits_that_may_be_copies() {
    for (flags, crashes) in [(&["--memory"][..], false), (&[], false), (&[], true)] {
        let folder = TempDir::new().unwrap();
        let mut server = Server::start(folder.path(), flags);
        let (relay, mut calls) = (Relay::to(&server.address).await, Vec::new());
        let programs = [GO, UNKNOWN, PYTHON].map(|library| Program::new(&relay.endpoint, library));
        // The answer to a third commit leaves only after the client has shown that it has read the first two.
        for program in &programs {
            for tally in [10, 10, 11] {
                program.count(tally).await.unwrap();
            }
        }
        relay.pass_answers(false);
        for (tally, program) in (1..).zip(&programs) {
            calls.push(program.commit(vec![increment(tally)]));
            eventually("it has applied", async || {
                Client::new(&server.address).count(tally).await.unwrap() == 1
            })
            .await;
        }
        if crashes {
            drop(server);
            server = Server::start(folder.path(), flags);
        }
        relay.cut().await;
        let [go, unknown, python] =
            [GO, UNKNOWN, PYTHON].map(|library| Program::new(&server.address, library));
        assert_taken_for_a_copy(go.count(1).await);
        assert_taken_for_a_copy(unknown.count(2).await);
        python.count(3).await.unwrap();
        go.count(10).await.unwrap();
    }
}

/// Bug 135.
#[tokio::test]
async fn a_copy_from_another_machine_does_not_apply_after_a_power_cut() {
    let (folder, flags) = (TempDir::new().unwrap(), ["--insecure"]);
    let server = Server::listening_on("0.0.0.0:0", folder.path(), &flags);
    let relay = Relay::to(&server.address).await;
    let program = Program::new(&relay.endpoint, GO);
    for tally in [10, 11] {
        program.count(tally).await.unwrap();
    }
    relay.pass_answers(false);
    let _unanswered = program.commit(vec![increment(1)]);
    eventually("it has applied", async || Client::new(&server.address).count(1).await.unwrap() == 1).await;
    drop(server);
    std::fs::remove_file(folder.path().join("quorate-data/commits.list")).unwrap();
    let server = Server::listening_on("0.0.0.0:0", folder.path(), &flags);
    relay.cut().await;
    let program = Program::new(&server.address, GO);
    assert_taken_for_a_copy(program.count(1).await);
    program.count(10).await.unwrap();
}

#[tokio::test]
async fn a_single_node_starts_although_a_power_cut_has_damaged_its_list() {
    let folder = TempDir::new().unwrap();
    drop(Server::start(folder.path(), &[]));
    std::fs::write(folder.path().join("quorate-data/commits.list"), [0; 5000]).unwrap();
    let server = Server::start(folder.path(), &[]);
    Program::new(&server.address, GO).count(1).await.unwrap();
}

#[tokio::test]
async fn a_single_nodes_connections_leave_files_for_its_store() {
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 512; exec "$0" serve --memory --listen 127.0.0.1:0"#, BINARY]);
    let mut server = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let first = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let mut connections = Vec::new();
    for _ in 0..200 {
        let mut socket = tokio::net::TcpStream::connect(first.rsplit(' ').next().unwrap()).await.unwrap();
        _ = socket.write_all(b"GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
        _ = socket.read(&mut [0; 500]).await;
        connections.push(socket);
    }
    let files = std::fs::read_dir(format!("/proc/{}/fd", server.id().unwrap())).unwrap().count();
    assert!(files < 2 * connections.len(), "it has {files} files");
}
