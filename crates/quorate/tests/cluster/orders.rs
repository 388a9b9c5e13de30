//! Operators' commands that must not mislead, or leave the cluster unable to take the next one.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use quorate_node::Progress;
use tokio::process::Command;

use crate::machines::{cluster, newcomer, said};
use crate::rig::BINARY;

/// Reads one HTTP request, answers it, and closes the connection.
fn answer(mut connection: TcpStream, progress: &Progress) {
    let mut request = BufReader::new(&connection);
    let head = request.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let length =
        head.filter_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok()).max();
    request.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
    let body = serde_json::to_string(progress).unwrap();
    write!(
        connection,
        "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
    .unwrap();
}

/// Bug 328. The second poll reaches a node that has not heard of the order.
#[tokio::test]
async fn a_drain_is_not_ended_by_an_answer_from_an_older_map() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for (version, moves_left) in [(5, 4), (5, 4), (6, 3), (4, 0), (9, 0)] {
            answer(listener.accept().unwrap().0, &Progress { version, moves_left, nodes: Vec::new() });
        }
    });

    let mut command = Command::new(BINARY);
    command.args(["cluster", "drain", "us-east-1", "--json", "--endpoint", &endpoint]);
    let output = command.output().await.unwrap();
    let progress: Progress = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(progress.version, 9, "{:?}", said(output));
}

/// Bug 329.
#[tokio::test]
async fn declared_indexes_leave_room_in_the_map() {
    let nodes = cluster().await;
    let dir = tempfile::tempdir().unwrap();
    let declare = async |kind: usize| {
        let properties = format!("  - name: {}\n", "p".repeat(1400)).repeat(100);
        let file = dir.path().join("index.yaml");
        std::fs::write(&file, format!("indexes:\n- kind: K{kind}\n  properties:\n{properties}")).unwrap();
        nodes[0].order(&format!("index apply {}", file.display())).await
    };
    declare(0).await.unwrap();
    assert!(declare(1).await.is_err_and(|why| why.contains("Nothing was changed")));
    let mut added = newcomer("us-east-2", &nodes);
    added.start();
    added.becomes_ready().await;
}
