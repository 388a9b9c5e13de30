//! As much of an S3 server as a backup needs, in memory, with a hook for faults.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// What becomes of one request.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Served,
    Status(u16),
    Delayed(Duration),
    /// It takes effect, and its answer is lost.
    Unanswered,
    /// A list lacks its last file.
    Stale,
}

pub struct Request {
    pub method: String,
    pub target: String,
    pub headers: BTreeMap<String, String>,
    body: Vec<u8>,
}

type Files = BTreeMap<String, Vec<u8>>;
type Hook = Box<dyn FnMut(&Request) -> Fate + Send>;

pub struct Store {
    pub endpoint: String,
    pub files: Mutex<Files>,
    hook: Mutex<Hook>,
    /// The files as each `PUT` has left them.
    states: Mutex<Option<Vec<Files>>>,
}

impl Store {
    pub fn start() -> Arc<Store> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let store = Arc::new(Store {
            endpoint,
            files: Mutex::default(),
            states: Mutex::default(),
            hook: Mutex::new(Box::new(|_| Fate::Served)),
        });
        let server = store.clone();
        std::thread::spawn(move || {
            for (socket, store) in listener.incoming().flatten().zip(std::iter::repeat(server)) {
                let mut socket = BufReader::new(socket);
                std::thread::spawn(move || while store.serve_one(&mut socket).is_some() {});
            }
        });
        store
    }

    pub fn decide_by(&self, hook: impl FnMut(&Request) -> Fate + Send + 'static) {
        *self.hook.lock().unwrap() = Box::new(hook);
    }

    pub fn note_states(&self) {
        *self.states.lock().unwrap() = Some(Vec::new());
    }

    pub fn states(&self) -> Vec<Files> {
        self.states.lock().unwrap().take().unwrap()
    }

    fn serve_one(&self, socket: &mut BufReader<TcpStream>) -> Option<()> {
        let mut lines = socket.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let [method, target, _] =
            Vec::from_iter(lines.next()?.split(' ').map(String::from)).try_into().ok()?;
        let header =
            |line: String| line.split_once(": ").map(|(name, value)| (name.to_lowercase(), value.to_owned()));
        let headers = BTreeMap::from_iter(lines.filter_map(header));
        let mut body = vec![0; headers.get("content-length").map_or(0, |it| it.parse().unwrap())];
        socket.read_exact(&mut body).ok()?;
        let request = Request { method, target: target.replace("%2F", "/"), headers, body };
        let fate = self.hook.lock().unwrap()(&request);
        if let Fate::Delayed(time) = fate {
            std::thread::sleep(time);
        }
        let (status, more, body) = match fate {
            Fate::Status(status) => (status, String::new(), Vec::new()),
            _ => self.answer(request, fate == Fate::Stale),
        };
        let head = format!(
            "HTTP/1.1 {status} -\r\nContent-Length: {}\r\nETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n{more}\r\n",
            body.len()
        );
        (fate != Fate::Unanswered)
            .then(|| socket.get_mut().write_all(&[head.as_bytes(), &body].concat()).ok())?
    }

    /// The status, further headers and the body.
    fn answer(
        &self,
        Request { method, target, headers, body }: Request,
        is_stale: bool,
    ) -> (u16, String, Vec<u8>) {
        let (mut files, name) =
            (self.files.lock().unwrap(), target.splitn(3, '/').nth(2).unwrap_or_default());
        let plain = |status, text: String| (status, String::new(), text.into_bytes());
        if let Some((_, prefix)) = target.split_once("prefix=") {
            let within = files.iter().filter(|(name, _)| name.starts_with(prefix.split('&').next().unwrap()));
            let listed = String::from_iter(within.rev().skip(is_stale.into()).map(|(name, file)| {
                let size = file.len();
                format!("<Contents><Key>{name}</Key><Size>{size}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
            }));
            return plain(200, format!("<ListBucketResult>{listed}</ListBucketResult>"));
        }
        match (&*method, files.get(name), headers.get("range")) {
            ("PUT", Some(_), _) if headers.contains_key("if-none-match") => plain(412, String::new()),
            ("PUT", ..) => {
                files.insert(name.into(), body);
                self.states.lock().unwrap().iter_mut().for_each(|states| states.push(files.clone()));
                plain(200, String::new())
            }
            ("POST", ..) => {
                let names =
                    str::from_utf8(&body).unwrap().split("<Key>").filter_map(|it| it.split_once("</Key>"));
                let deleted = String::from_iter(names.map(|(name, _)| {
                    files.remove(name);
                    format!("<Deleted><Key>{name}</Key></Deleted>")
                }));
                plain(200, format!("<DeleteResult>{deleted}</DeleteResult>"))
            }
            (_, None, _) => plain(404, String::new()),
            ("HEAD", ..) => plain(200, String::new()),
            (_, Some(file), None) => (200, String::new(), file.clone()),
            (_, Some(file), Some(range)) => {
                let (first, last) = range["bytes=".len()..].split_once('-').unwrap();
                let part = file[first.parse().unwrap()..=last.parse().unwrap()].to_vec();
                (206, format!("Content-Range: bytes {first}-{last}/{}\r\n", file.len()), part)
            }
        }
    }
}
