//! The emulator on real sockets. Only lower bounds on time are asserted: load cannot break those.

use std::time::Instant;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::*;
use crate::Region::{UsCentral, UsEast};

/// Several round trips between the two regions.
const SILENCE: Duration = Duration::from_millis(200);

pub struct Rig {
    pub wan: Wan,
    pub listener: TcpListener,
}

impl Rig {
    pub async fn new() -> Self {
        let subnet = Subnet::random();
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((subnet.address(UsCentral), 0).into()).unwrap();
        let listener = socket.listen(4096).unwrap();
        Self { wan: Wan::start(subnet).unwrap(), listener }
    }

    /// Returns the socket and the proxy's answer.
    pub async fn dial(&self, target: SocketAddr) -> (TcpStream, u8) {
        let SocketAddr::V4(target) = target else { unreachable!() };
        let mut client = TcpStream::connect(self.wan.proxy(UsEast)).await.unwrap();
        client.set_nodelay(true).unwrap();
        let request = [&[5, 1, 0, 5, 1, 0, 1][..], &target.ip().octets(), &target.port().to_be_bytes()];
        client.write_all(&request.concat()).await.unwrap();
        let mut answers = [0; 12];
        client.read_exact(&mut answers).await.unwrap();
        (client, answers[3])
    }

    /// A socket in us-east, and its other end in us-central.
    pub async fn connect(&self) -> (TcpStream, TcpStream) {
        let (client, answer) = self.dial(self.listener.local_addr().unwrap()).await;
        assert_eq!(answer, 0);
        let (server, _) = self.listener.accept().await.unwrap();
        server.set_nodelay(true).unwrap();
        (client, server)
    }
}

async fn round_trip(client: &mut TcpStream, server: &mut TcpStream) -> Duration {
    let start = Instant::now();
    client.write_u8(1).await.unwrap();
    let byte = server.read_u8().await.unwrap();
    server.write_u8(byte).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 1);
    start.elapsed()
}

#[tokio::test]
async fn nothing_beats_the_round_trip() {
    let rig = Rig::new().await;
    let (mut client, mut server) = rig.connect().await;
    assert!(round_trip(&mut client, &mut server).await >= Duration::from_millis(30));
    rig.wan.change(|conditions| conditions.slow_ms[UsCentral.index()] = 100);
    assert!(round_trip(&mut client, &mut server).await >= Duration::from_millis(130));
}

#[tokio::test]
async fn a_stream_arrives_whole_and_counted_through_loss_and_a_cap() {
    let rig = Rig::new().await;
    let (mut client, mut server) = rig.connect().await;
    rig.wan.change(|conditions| {
        conditions.loss_percent = 1.0;
        conditions.cap_mbit[UsEast.index()] = Some(200.0);
    });
    let sent: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(10_000_000).collect();
    let (mut received, start) = (Vec::new(), Instant::now());
    let send = async { client.write_all(&sent).await.and(client.shutdown().await) };
    tokio::try_join!(send, server.read_to_end(&mut received)).unwrap();
    assert!(start.elapsed() >= Duration::from_millis(400));
    assert!(received == sent);
    assert_eq!(rig.wan.traffic().received(UsCentral), 10_000_000);
}

#[tokio::test]
async fn a_dark_region_hears_no_bytes_no_close_and_no_new_connection_until_the_heal() {
    let rig = Rig::new().await;
    let (mut client, mut server) = rig.connect().await;
    rig.wan.change(|conditions| conditions.dark[UsCentral.index()] = true);
    client.write_u8(7).await.unwrap();
    drop(client);
    assert!(timeout(SILENCE, server.read_u8()).await.is_err());
    assert!(timeout(SILENCE, rig.connect()).await.is_err());
    rig.wan.change(|conditions| *conditions = Conditions::default());
    let mut received = Vec::new();
    server.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, [7]);
    rig.connect().await;
}

#[tokio::test]
async fn a_one_way_cut_leaves_the_way_back_but_no_handshake() {
    let rig = Rig::new().await;
    let (mut client, mut server) = rig.connect().await;
    rig.wan.change(|conditions| conditions.cut[UsCentral.index()][UsEast.index()] = true);
    server.write_u8(1).await.unwrap();
    client.write_u8(2).await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), 2);
    assert!(timeout(SILENCE, client.read_u8()).await.is_err());
    assert!(timeout(SILENCE, rig.connect()).await.is_err());
}

#[tokio::test]
async fn a_receiver_that_does_not_read_stops_the_sender() {
    let rig = Rig::new().await;
    let (mut client, _server) = rig.connect().await;
    assert!(timeout(5 * SILENCE, client.write_all(&vec![0; 40 << 20])).await.is_err());
}

#[tokio::test]
async fn only_open_ports_of_the_regions_can_be_reached() {
    let rig = Rig::new().await;
    assert_eq!(rig.dial((rig.listener.local_addr().unwrap().ip(), 1).into()).await.1, 5);
    let outside = TcpListener::bind("127.0.0.1:0").await.unwrap();
    assert_eq!(rig.dial(outside.local_addr().unwrap()).await.1, 2);
}
