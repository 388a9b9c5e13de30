//! Transactions over several groups: the real state machines of `quorate_txn::spanning`, over the real `quorate_entity::apply`.
//!
//! Paxos is left out, since the rest of the simulator tests it. Each request waits until a script or a seed delivers it, in any
//! order. It may be lost, lose its answer, or arrive long after its sender has given up.
//!
//! | Command | What it does |
//! |---|---|
//! | `begin T ra rbc wab` | T reads `a`, then `b` and `c` in one call, and then writes `a` and `b`. With `direct` it has a fence |
//! | `begin T wa sbbc`, `deliver D a` | T also sends two messages from `a` to `b`, and one to `c`; D delivers what `a` has sent |
//! | `cut C` | C reads all groups at the present time |
//! | `run T`, `run T but lock b` | Delivers T's requests until there are no more, or only those of that sort, and for that group |
//! | `step T` | Delivers only the requests that T has made so far, as one round trip would |
//! | `lose T`, `tire T` | T's waiting requests fail; T waits for rivals no longer |
//! | `delay T` | T's waiting requests fail, and still arrive later |
//! | `crash T` | T's node dies, and they are gone |
//! | `again T U` | U is a second node that runs T's commit |
//! | `rollback T`, `cancel T b` | T's client rolls it back; a cancellation of T reaches `b` |
//! | `settle b` | A replica of `b` finishes what it finds there. After `settle b later` its requests wait, under the name `-` |
//! | `busy b`, `idle` | From now on a primary may take a Finish, and `b` seems busy, or no group does |
//! | `old` | From now on every primary is locked, as at first |
//! | `merge T` | Delivers T's next request, and gives its answer also to those with the same id |
//! | `wait 5` | Five milliseconds pass |
//! | `rise` | The offset rises above a date that is a day ahead |
//! | `forget a` | So much time passes that `a` forgets all outcomes |

mod groups;
mod letters;
mod oracle;
mod works;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use fastrand::Rng;
use groups::{Delivery, GROUPS, Groups};
pub use quorate_protocol::rules::{QueueRule, SpanRule};
use works::{Node, Work};

/// What has happened at least once, so that a test can show that it has reached the rare things.
pub type Reached = BTreeSet<String>;

/// Something that runs at a node, under the name by which commands know it.
struct Task {
    name: String,
    rest: Pin<Box<dyn Future<Output = Result<(), groups::Lost>>>>,
}

#[derive(Default)]
struct World {
    groups: Rc<RefCell<Groups>>,
    tasks: Vec<Task>,
    works: Vec<Rc<Work>>,
    has_rises: bool,
}

/// Runs commands that are separated by semicolons, lets all that is left end, and fails with a promise that does not hold.
pub fn run_script(script: &str) -> Result<Reached, String> {
    let mut world = World::default();
    script.split(';').for_each(|command| world.obey(command));
    world.end()
}

/// The same for random commands and deliveries.
pub fn run_seed(seed: u64) -> Result<Reached, String> {
    run_at_random(World::default(), seed, false, false)
}

/// The same for works that also send messages.
pub fn run_seed_with_queues(seed: u64) -> Result<Reached, String> {
    run_at_random(World::default(), seed, true, false)
}

/// The same for nodes that disagree about which group is busy, and now and then about whether a primary may take a Finish.
pub fn run_seed_with_finishes(seed: u64) -> Result<Reached, String> {
    run_at_random(World::default(), seed, seed.is_multiple_of(4), true)
}

/// The same for works that take a number in each group that they write.
pub fn run_seed_with_numbers(seed: u64) -> Result<Reached, String> {
    let world = World::default();
    world.groups.borrow_mut().has_numbers = true;
    run_at_random(world, seed, seed.is_multiple_of(4), true)
}

/// The same while the offset rises now and then.
pub fn run_seed_with_rises(seed: u64) -> Result<Reached, String> {
    run_at_random(World { has_rises: true, ..World::default() }, seed, false, seed.is_multiple_of(2))
}

fn run_at_random(
    mut world: World,
    seed: u64,
    has_queues: bool,
    has_finishes: bool,
) -> Result<Reached, String> {
    let mut random = Rng::with_seed(seed);
    let (trouble, pace) = (random.u8(..12), random.u8(3..20));
    let some = |random: &mut Rng| {
        let mut letters = Vec::from_iter(('a'..).take(GROUPS));
        random.shuffle(&mut letters);
        String::from_iter(&letters[..random.choice([1, 1, 2, 2, 3]).unwrap()])
    };
    for step in 1..=600 {
        if step % 50 == 0 {
            world.obey("cut somebody");
        }
        if world.has_rises && random.u8(..40) == 0 {
            world.obey("rise");
        }
        let (new, group) = (world.works.len(), &some(&mut random)[..1]);
        let old = new.saturating_sub(random.usize(1..5));
        if has_finishes && random.u8(..4) == 0 {
            world.obey(&match random.u8(..8) {
                0 => "old".into(),
                1 | 2 => "idle".into(),
                _ => format!("busy {group}"),
            });
            if new > 0 && random.u8(..4) == 0 {
                world.obey(&format!("again {0} {0}", new - 1));
            }
        }
        if new == 0 || random.u8(..100) < pace {
            let mut program =
                Vec::from_iter((0..random.usize(..3)).map(|_| format!("r{}", some(&mut random))));
            program.extend((random.u8(..4) > 0).then(|| format!("w{}", some(&mut random))));
            program.extend(random.bool().then(|| "direct".into()));
            program
                .extend((has_queues && random.bool()).then(|| format!("s{}", some(&mut random).repeat(2))));
            world.obey(&format!("begin {new} {}", program.join(" ")));
        } else if has_queues && random.u8(..100) < pace {
            world.obey(&format!("deliver somebody {group}"));
        } else if random.u8(..100) < trouble {
            world.obey(&match random.u8(..16) {
                0..3 => format!("crash {old}"),
                3..6 => format!("again {old} {old}"),
                6..9 => format!("rollback {old} later"),
                9..11 => format!("cancel {old} {group}"),
                11..15 => format!("settle {group} later"),
                _ => format!("forget {group}"),
            });
        }
        let mut groups = world.groups.borrow_mut();
        groups.wall_clock = (groups.wall_clock + random.u64(..4)).saturating_sub(random.u64(..3));
        let troubles = [Delivery::Never, Delivery::Unanswered, Delivery::Late, Delivery::Twice];
        let how = random.choice(troubles).filter(|_| random.u8(..100) < trouble);
        let usual = if has_finishes && random.bool() { Delivery::Merged } else { Delivery::Once };
        let waiting = groups.requests.len();
        random.choice(0..waiting).map(|place| groups.deliver(place, how.unwrap_or(usual)));
        drop(groups);
        world.poll();
    }
    world.end().map_err(|why| format!("seed {seed}: {why}"))
}

fn group(name: &str) -> usize {
    usize::from(name.as_bytes()[0] - b'a')
}

impl World {
    fn obey(&mut self, command: &str) {
        let (words, groups) = (Vec::from_iter(command.split_whitespace()), self.groups.clone());
        let node = |name: &str| Node { name: name.into(), groups: groups.clone() };
        let work = self.works.iter().find(|work| Some(&&*work.name) == words.get(1)).cloned();
        match words[..] {
            ["begin", name, ref program @ ..] => {
                let work = Rc::new(Work::new(name, self.works.len(), program, &mut groups.borrow_mut()));
                self.works.push(work.clone());
                self.start(name, node(name).run(work));
            }
            ["again", _, name] => self.start(name, node(name).commit_again(work.unwrap())),
            ["rollback", ..] => self.start("", node("").roll_back(work.unwrap())),
            ["cancel", _, name] => {
                drop(groups.borrow_mut().append(group(name), work.unwrap().cancellation()))
            }
            ["settle", name, ..] => self.start("", node("").sweep(group(name))),
            ["deliver", name, sender] => self.start(name, node(name).deliver(group(sender))),
            ["cut", name] => self.start(name, node(name).cut()),
            ["busy" | "idle" | "old", ref busy @ ..] => {
                let groups = &mut *groups.borrow_mut();
                (groups.may_finish, groups.busy) = (words[0] != "old", busy.first().map(|it| group(it)));
            }
            ["merge", name] => {
                let place = groups.borrow().requests.iter().position(|it| it.sender == name).unwrap();
                groups.borrow_mut().deliver(place, Delivery::Merged);
            }
            ["tire", _] => work.unwrap().is_tired.set(true),
            ["wait", ms] => groups.borrow_mut().wall_clock += 1000 * ms.parse::<u64>().unwrap(),
            ["rise"] => {
                let (time, highest) = (groups.borrow().time(), node("").stamp().version() + 86_400_000_000);
                groups.borrow_mut().offsets.rise_above(highest, time).unwrap();
            }
            ["forget", name] => groups.borrow_mut().forget(group(name)),
            ["run", name, ref but @ ..] => {
                self.deliver(|it| it.sender == name.trim_matches('-') && !it.is(but.get(1..)))
            }
            ["step", name] => {
                let left = Cell::new(groups.borrow().requests.iter().filter(|it| it.sender == name).count());
                self.deliver(|it| it.sender == name && left.replace(left.get().saturating_sub(1)) > 0);
            }
            ["lose", name] => groups.borrow_mut().requests.retain(|it| it.sender != name),
            ["delay", name] => {
                let groups = &mut *groups.borrow_mut();
                let places =
                    (0..groups.requests.len()).rev().filter(|&it| groups.requests[it].sender == name);
                Vec::from_iter(places)
                    .into_iter()
                    .for_each(|place| _ = groups.deliver(place, Delivery::Late));
            }
            ["crash", name] => {
                self.tasks.retain(|task| task.name != name);
                groups.borrow_mut().requests.retain(|it| it.sender != name);
            }
            _ => panic!("{command:?} is no command"),
        }
        self.poll();
        if let ["rollback" | "settle", _] = words[..] {
            self.deliver(|request| request.sender.is_empty());
        }
    }

    fn start(&mut self, name: &str, task: impl Future<Output = Result<(), groups::Lost>> + 'static) {
        self.tasks.push(Task { name: name.into(), rest: Box::pin(task) });
    }

    fn poll(&mut self) {
        // A combinator may yield although it could go on.
        for _ in 0..3 {
            self.tasks.retain_mut(|task| {
                task.rest.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
            });
        }
    }

    /// Delivers the chosen requests, the oldest first, until all that are left wait for intents.
    fn deliver(&mut self, is_chosen: impl Fn(&groups::Request) -> bool) {
        loop {
            let mut groups = self.groups.borrow_mut();
            if !(0..groups.requests.len())
                .any(|it| is_chosen(&groups.requests[it]) && groups.deliver(it, Delivery::Once))
            {
                return;
            }
            drop(groups);
            self.poll();
        }
    }

    fn end(mut self) -> Result<Reached, String> {
        for _ in 0..GROUPS * self.works.len() {
            self.deliver(|_| true);
            // Only what a node has left is finished, so that transactions which wait for each other are noticed.
            let is_left =
                |txn| self.works.iter().any(|work| work.id().belongs_to(txn) && Rc::strong_count(work) == 1);
            let debts = |group| self.groups.borrow().debts(group);
            let Some(group) = (0..GROUPS).find(|&it| debts(it).iter().any(|(holder, _)| is_left(holder.txn)))
            else {
                break;
            };
            self.obey(&format!("settle {}", char::from(b'a' + group as u8)));
        }
        for sender in ('a'..).take(GROUPS) {
            self.obey(&format!("deliver last {sender}"));
            self.obey("run last");
        }
        if let Some(task) = self.tasks.first() {
            return Err(format!("{} waits for ever", task.name));
        }
        let mut groups = self.groups.take();
        let acknowledged = self.works.iter().filter(|work| work.acknowledged.get().is_some());
        groups.reached.extend(acknowledged.map(|work| format!("{} commits", work.name)));
        oracle::judge(&self.works, &groups.writes)?;
        oracle::judge_times(&self.works, &groups)?;
        oracle::judge_numbers(&groups)?;
        letters::judge(&self.works, &groups)?;
        let is_finished = (0..GROUPS).all(|group| groups.debts(group).is_empty());
        is_finished.then_some(groups.reached).ok_or("a group stays unfinished".into())
    }
}
