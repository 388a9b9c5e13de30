//! Who gets through the peer port, over real sockets.

use std::path::Path;

use quorate_protocol::RegionId;
use tokio::sync::mpsc;

use super::*;
use crate::{TlsFiles, issue_certificate};
use quorate_cluster::{ClusterMap, Directory, Role};

const CLUSTER: &str = "ours";
const ID: NodeId = NodeId { region: RegionId::new(0), number: 0 };

fn certify(dir: &Path, cluster: &str, node: &str) -> TlsFiles {
    if !dir.join("ca.key").exists() {
        crate::create_authority(dir, cluster).unwrap();
    }
    issue_certificate(dir, cluster, node, &[], 1).unwrap()
}

/// The same files, but trusting the authority of `other` as well.
fn also_trusting(files: TlsFiles, other: &TlsFiles) -> TlsFiles {
    let both = [&files.ca, &other.ca].map(|ca| std::fs::read(ca).unwrap()).concat();
    let ca = files.ca.with_extension("both");
    std::fs::write(&ca, both).unwrap();
    TlsFiles { ca, ..files }
}

fn transport(cluster: &str, name: &str, tls: Option<&TlsFiles>) -> Transport {
    Transport {
        me: Identity {
            name: name.into(),
            membership: None,
            process: rand::random(),
            addresses: Vec::new(),
            company: Company::default(),
        },
        region: ID.region,
        peers: None,
        shape: Shape { id: cluster.into(), regions: Vec::new(), shards: 1, partitions: 1 },
        proxy: None,
        stream_congestion: Congestion::Bbr,
        tls: tls.map(|files| Tls::new(files, cluster, name).unwrap()),
        paths: Mutex::default(),
        runtime: Handle::current(),
    }
}

struct Server {
    member: Member,
    admitted: mpsc::UnboundedReceiver<String>,
}

impl Server {
    async fn start(transport: Transport) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let name = transport.me.name.clone();
        let address = listener.local_addr().unwrap().to_string();
        let (admit, admitted) = mpsc::unbounded_channel();
        let serve = move |accepted: Accepted| admit.send(accepted.from.name).unwrap();
        tokio::spawn(async move { Arc::new(transport).listen(&listener, serve, |_| ()).await });
        Server { member: Member { id: ID, name, address, role: Role::Active }, admitted }
    }

    async fn admits(&mut self, caller: &Transport) -> bool {
        let socket = TcpStream::connect(&self.member.address).await.unwrap();
        let connected = caller.greet(socket, Some(&self.member), Purpose::Probe).await.is_ok();
        if connected {
            assert_eq!(self.admitted.recv().await.as_ref(), Some(&caller.me.name));
        }
        assert!(self.admitted.is_empty(), "the server admitted a caller that gave up");
        connected
    }
}

#[tokio::test]
async fn only_a_certificate_of_this_cluster_for_that_very_node_gets_in() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (a, b) = (certify(ours.path(), CLUSTER, "a"), certify(ours.path(), CLUSTER, "b"));
    // The server trusts the other cluster's authority too, so only the names can keep that cluster out.
    let sibling = also_trusting(certify(&ours.path().join("other"), "other", "d"), &a);
    let trusting = also_trusting(a.clone(), &sibling);
    let mut server = Server::start(transport(CLUSTER, "a", Some(&trusting))).await;
    assert!(server.admits(&transport(CLUSTER, "b", Some(&b))).await);
    assert!(!server.admits(&transport(CLUSTER, "b", None)).await);

    // Each of these trusts the server, so only the server's own checks can stop it.
    let forged = also_trusting(certify(theirs.path(), CLUSTER, "b"), &a);
    assert!(!server.admits(&transport(CLUSTER, "b", Some(&forged))).await);
    let mut impostor = transport(CLUSTER, "b", Some(&b));
    impostor.me.name = "c".into();
    assert!(!server.admits(&impostor).await);
    let mut stranger = transport(CLUSTER, "d", None);
    stranger.tls = Some(Tls::new(&sibling, "other", "d").unwrap().calling(CLUSTER));
    assert!(!server.admits(&stranger).await);

    assert!(Tls::new(&b, CLUSTER, "c").is_err());
    assert!(issue_certificate(ours.path(), CLUSTER, "b", &["*.ours.quorate".into()], 1).is_err());
    assert!(server.admits(&transport(CLUSTER, "b", Some(&b))).await);
}

#[test]
fn a_certificate_for_clients_proves_no_node_and_replaces_none() {
    use rustls::pki_types::pem::PemObject;

    use crate::tls::check_issuer;

    let dir = tempfile::tempdir().unwrap();
    certify(dir.path(), CLUSTER, "a");
    let issue =
        |name| crate::issue_certificate_for_clients(dir.path(), CLUSTER, name, &["db.example".into()], 1);
    assert!(issue("a").is_err() && issue("balancer").is_ok());
    let files = issue("balancer").unwrap();
    let certificate = CertificateDer::from_pem_file(&files.cert).unwrap();
    // These are the two checks that the peer port makes, and either would be enough.
    assert!(check_owner(&certificate, CLUSTER, "balancer").is_err());
    assert!(check_issuer(&std::fs::read(&files.ca).unwrap(), &[certificate]).is_err());
}

#[tokio::test]
async fn tls_without_a_certificate_is_refused() {
    use rustls::pki_types::pem::PemObject;
    use tokio::io::AsyncReadExt;

    let dir = tempfile::tempdir().unwrap();
    let files = certify(dir.path(), CLUSTER, "a");
    let server = Server::start(transport(CLUSTER, "a", Some(&files))).await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&files.ca).unwrap()).unwrap();
    let anonymous = rustls::ClientConfig::builder_with_provider(crate::tls::provider());
    let anonymous = anonymous
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let socket = TcpStream::connect(&server.member.address).await.unwrap();
    let name = crate::tls::cluster_subject(CLUSTER).try_into().unwrap();
    let mut stream =
        tokio_rustls::TlsConnector::from(Arc::new(anonymous)).connect(name, socket).await.unwrap();
    assert!(stream.read_u8().await.unwrap_err().to_string().contains("CertificateRequired"));
}

#[tokio::test]
async fn a_running_node_takes_up_a_new_authority_and_outlives_a_broken_file() {
    let (live, next) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let a = certify(live.path(), CLUSTER, "a");
    let mut server = Server::start(transport(CLUSTER, "a", Some(&a))).await;
    let old_b = transport(CLUSTER, "b", Some(&certify(live.path(), CLUSTER, "b")));
    let new_b = transport(CLUSTER, "b", Some(&certify(next.path(), CLUSTER, "b")));
    let new_a = certify(next.path(), CLUSTER, "a");

    std::fs::copy(&new_a.key, &a.key).unwrap();
    assert!(server.admits(&old_b).await && !server.admits(&new_b).await);
    std::fs::copy(&new_a.cert, &a.cert).unwrap();
    assert!(
        server.admits(&old_b).await,
        "the node took a certificate that its own authority does not verify"
    );
    std::fs::copy(&new_a.ca, &a.ca).unwrap();
    assert!(server.admits(&new_b).await && !server.admits(&old_b).await);
}

#[tokio::test]
async fn without_tls_a_node_of_another_cluster_is_still_told_so() {
    let server = Server::start(transport(CLUSTER, "a", None)).await;
    let refusal =
        Arc::new(transport("other", "b", None)).dial(&server.member, Purpose::Control).await.err().unwrap();
    assert!(refusal.to_string().contains("another cluster"));
}

#[tokio::test]
async fn a_peer_that_is_slow_to_greet_is_not_dialed_again_at_once() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (caller, attempts) = (Arc::new(transport(CLUSTER, "b", None)), Arc::default());
    let address = silent.local_addr().unwrap().to_string();
    let member = Member { id: ID, name: "a".into(), address, role: Role::Active };
    let dial = || caller.redial(&member, Purpose::Stream(Partition(0)), &attempts);
    let surplus = tokio::select! { outcome = dial() => outcome, outcome = dial() => outcome };
    assert!(surplus.unwrap().is_none());
}

#[tokio::test]
async fn a_caller_that_has_left_is_noticed_behind_what_it_sent() {
    use tokio::io::AsyncWriteExt;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    caller.write_all(b"hello").await.unwrap();
    let (accepted, _) = listener.accept().await.unwrap();
    accepted.readable().await.unwrap();
    assert!(!socket::has_hung_up(&accepted));
    drop(caller);
    let noticed = async {
        while !socket::has_hung_up(&accepted) {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(10 * HANDSHAKE_TIMEOUT, noticed).await.unwrap();
}

/// A member of the cluster that `map` describes, under whatever name and number it likes.
fn member(map: &ClusterMap, name: &str, id: NodeId) -> Arc<Transport> {
    let mut transport = transport(CLUSTER, name, None);
    transport.me.membership =
        Some(MemberInfo { cluster: map.creation.cluster, id, arrival: Arrival::default() });
    transport.peers = Some(Peers::new(Directory::new(map.clone()), Default::default()));
    Arc::new(transport)
}

#[tokio::test]
async fn only_members_may_call_and_a_retirement_ends_the_connections_that_are_open() {
    let map = quorate_cluster::testing::cluster(1, 1);
    let [a, b] = [0, 1].map(RegionId::new).map(|region| map.region(region)[0].clone());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (server, (admit, mut admitted)) = (member(&map, &a.name, a.id), mpsc::unbounded_channel());
    let peers = server.peers.clone().unwrap();
    tokio::spawn(async move {
        server.listen(&listener, move |accepted| drop(admit.send(accepted)), |_| ()).await
    });

    let outside = NodeId { number: 1, ..b.id };
    for (name, id) in [("stranger", outside), ("stranger", b.id), (&b.name, outside)] {
        let error =
            member(&map, name, id).dial_address(&address, None, Purpose::Control).await.err().unwrap();
        assert_eq!(refusal(&error), Some(&Refusal::Unknown { name: name.into() }));
    }

    let _open = member(&map, &b.name, b.id).dial_address(&address, None, Purpose::Control).await.unwrap();
    let mut accepted: Accepted = admitted.recv().await.unwrap();
    let reading = tokio::spawn(async move { accepted.connection.inbox.fill().await });
    tokio::task::yield_now().await;
    peers.enforce(&quorate_cluster::testing::with_retired(map, b.id));
    assert!(tokio::time::timeout(10 * HANDSHAKE_TIMEOUT, reading).await.unwrap().unwrap().is_err());
}

/// Bug 2260. The caller is the image as it was before it had met the other images.
#[tokio::test]
async fn an_old_greeting_moves_a_member_only_if_its_sender_has_joined_no_fork_since() {
    let map = quorate_cluster::testing::cluster(1, 1);
    let [a, b] = [0, 1].map(RegionId::new).map(|region| map.region(region)[0].clone());
    let gone = TcpListener::bind("127.0.0.2:0").await.unwrap().local_addr().unwrap().to_string();
    let (home, moved) = (Arrival::default(), Arrival::default().at(1, 1));
    let start = async |who: &Member, own: Arrival, others: Arrival| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut node = Arc::into_inner(member(&map, &who.name, who.id)).unwrap();
        node.me.membership.as_mut().unwrap().arrival = own;
        node.me.addresses = vec![listener.local_addr().unwrap().to_string()];
        let known = map.members().map(|it| ((it.id, gone.clone()), (it.id, others))).unzip();
        node.peers = Some(Peers::new(Directory::new(map.clone()), known));
        let node = Arc::new(node);
        let serving = node.clone();
        tokio::spawn(async move { serving.listen(&listener, drop, |_| ()).await });
        node
    };
    for (others_now, verdict) in [(home, None), (moved, Some(Refusal::Forked))] {
        let (live, image) = (start(&a, home, home).await, start(&b, moved, others_now).await);
        let earlier = Arc::new(Transport {
            me: image.me.clone(),
            ..Arc::into_inner(member(&map, &b.name, b.id)).unwrap()
        });
        let dialed = earlier.dial_address(&live.me.addresses[0], None, Purpose::Control).await;
        assert_eq!(dialed.err().as_ref().and_then(refusal), verdict.as_ref());
        assert_eq!(&live.address(&b), if verdict.is_none() { &image.me.addresses[0] } else { &gone });
    }
}

#[tokio::test]
async fn a_retired_name_is_refused_for_every_purpose_whatever_its_own_map_says() {
    let stale = quorate_cluster::testing::cluster(1, 1);
    let [a, b] = [0, 1].map(RegionId::new).map(|region| stale.region(region)[0].clone());
    let server = member(&quorate_cluster::testing::with_retired(stale.clone(), b.id), &a.name, a.id);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { server.listen(&listener, drop, |_| ()).await });

    for purpose in [
        Purpose::Stream(Partition(0)),
        Purpose::Bulk { partition: Partition(0), session: 1 },
        Purpose::Requests(Partition(0)),
        Purpose::Control,
        Purpose::Locate,
        Purpose::Join { region: b.id.region },
    ] {
        for name in [b.name.clone(), b.name.to_uppercase()] {
            let dialed = member(&stale, &name, b.id).dial_address(&address, None, purpose.clone()).await;
            let expected = Refusal::Retired { name: b.name.clone(), map_version: stale.full_version() };
            assert_eq!(refusal(&dialed.err().unwrap()), Some(&expected));
        }
    }
}

/// The chain is a good certificate with useless ones after it, so only its length can be the reason for a refusal.
#[tokio::test]
async fn a_long_chain_is_refused_by_callee_and_caller_before_it_is_searched() {
    use rustls::pki_types::PrivateKeyDer;
    use rustls::pki_types::pem::PemObject;

    let dir = tempfile::tempdir().unwrap();
    let (ours, theirs) = (certify(dir.path(), CLUSTER, "a"), certify(dir.path(), CLUSTER, "b"));
    let tls = Tls::new(&ours, CLUSTER, "a").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let sockets = async || {
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (MovableSocket::new(near, Handle::current().id()), listener.accept().await.unwrap().0)
    };
    for (length, is_accepted) in [(3, true), (4, false)] {
        let chain = vec![CertificateDer::from_pem_file(&theirs.cert).unwrap(); length];
        let key = || PrivateKeyDer::from_pem_file(&theirs.key).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(&ours.ca).unwrap()).unwrap();

        let caller = rustls::ClientConfig::builder_with_provider(crate::tls::provider());
        let caller = caller.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let caller = Arc::new(caller.with_client_auth_cert(chain.clone(), key()).unwrap());
        let ((near, far), name) = (sockets().await, crate::tls::cluster_subject(CLUSTER).try_into().unwrap());
        let (accepted, _) =
            tokio::join!(tls.accept(near), tokio_rustls::TlsConnector::from(caller).connect(name, far));
        assert_eq!(accepted.is_ok(), is_accepted);

        let callee = rustls::ServerConfig::builder_with_provider(crate::tls::provider());
        let callee = callee.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let callee = Arc::new(callee.with_single_cert(chain, key()).unwrap());
        let (near, far) = sockets().await;
        let (dialed, _) =
            tokio::join!(tls.connect(near), tokio_rustls::TlsAcceptor::from(callee).accept(far));
        assert_eq!(dialed.is_ok(), is_accepted);
    }
}

#[test]
fn a_certificate_is_good_from_1970_names_its_authoritys_key_and_tells_its_expiry() {
    use std::time::SystemTime;

    use rustls::pki_types::UnixTime;
    use rustls::pki_types::pem::PemObject;

    let dir = tempfile::tempdir().unwrap();
    let files = certify(dir.path(), CLUSTER, "a");
    let certificate = CertificateDer::from_pem_file(&files.cert).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(&files.ca).unwrap()).unwrap();
    let verifier =
        rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), crate::tls::provider());
    let in_1970 = UnixTime::since_unix_epoch(Duration::from_secs(1));
    assert!(verifier.build().unwrap().verify_client_cert(&certificate, &[], in_1970).is_ok());

    const AUTHORITY_KEY_IDENTIFIER: [u8; 5] = [6, 3, 0x55, 0x1d, 0x23];
    assert!(certificate.windows(5).any(|bytes| bytes == AUTHORITY_KEY_IDENTIFIER));

    // Dates from 2050 on have another encoding.
    for days in [1, 20_000] {
        let files = issue_certificate(dir.path(), CLUSTER, "a", &[], days).unwrap();
        let left = crate::earliest_expiry(&std::fs::read(&files.cert).unwrap())
            .unwrap()
            .duration_since(SystemTime::now())
            .unwrap();
        assert_eq!(left.as_secs().div_ceil(24 * 3600), u64::from(days));
    }
}

/// A member whose map is at this version.
fn member_at(cluster_version: u32) -> Arc<Transport> {
    let member = Member { id: ID, name: "new".into(), address: String::new(), role: Role::Active };
    let members = quorate_protocol::Quorum::ONE.each(|_| vec![member.clone()]);
    let map = ClusterMap { cluster_version, ..ClusterMap::new(members, 1, Default::default()) };
    let peers = Some(Peers::new(Directory::new(map), Default::default()));
    Arc::new(Transport { peers, ..transport(CLUSTER, "new", None) })
}

fn old_identity(is_member: bool) -> Identity {
    let membership = is_member.then(|| MemberInfo { cluster: 0, id: ID, arrival: Arrival::default() });
    Identity { membership, ..transport(CLUSTER, "old", None).me }
}

/// Answers as a node of `b299f29f` does that offers the versions from `oldest` on. Returns its address, and what it has let in.
async fn last_release(oldest: u32, is_member: bool) -> (String, mpsc::UnboundedReceiver<Purpose>) {
    let (listener, (admit, admitted)) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let mut connection = Connection::over(listener.accept().await.unwrap().0);
            let hello: Hello = connection.inbox.next().await.unwrap();
            let mut answer: Answer = Err("no version in common".into());
            if (oldest..=13).any(|version| hello.versions.contains(&version)) {
                _ = admit.send(hello.purpose);
                answer = Ok(Welcome { from: old_identity(is_member), verdict: None, your_arrival: None });
            }
            connection.send(&answer).await.unwrap();
        }
    });
    (address, admitted)
}

#[tokio::test]
async fn a_newcomer_does_not_ask_to_join_a_cluster_that_runs_at_version_12() {
    let (newcomer, join) = (Arc::new(transport(CLUSTER, "new", None)), Purpose::Join { region: ID.region });
    // A node with an empty disk offers version 12 too, whatever its cluster is at.
    for (oldest, is_member, is_asked) in [(12, true, false), (13, true, true), (12, false, true)] {
        let (address, mut admitted) = last_release(oldest, is_member).await;
        let refusal = newcomer.dial_address(&address, None, join.clone()).await.err();
        assert_eq!(
            refusal.is_some_and(|why| why.to_string().contains("old still runs at version 12")),
            !is_asked
        );
        assert_eq!(std::iter::from_fn(|| admitted.try_recv().ok()).any(|it| it == join), is_asked);
    }
}

#[tokio::test]
async fn a_member_and_a_node_that_runs_at_version_12_connect_in_neither_direction() {
    for version in [12, 13] {
        let (member, (address, _)) = (member_at(version), last_release(version, true).await);
        let call = member.greet(TcpStream::connect(address).await.unwrap(), None, Purpose::Control).await;
        assert_eq!(call.is_ok(), version == 13);
        let hello = Hello {
            preamble: PREAMBLE,
            versions: version..=13,
            cluster: member.shape.clone(),
            from: old_identity(true),
            to: None,
            purpose: Purpose::Control,
        };
        assert_eq!(member.check(&postcard::to_stdvec(&hello).unwrap()).is_ok(), version == 13);
    }
}
