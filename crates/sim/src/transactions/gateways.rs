//! Gateways: what drives a coordinator, its commit list, and its way to the nodes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quorate_entity::Mutation;
use quorate_protocol::{NodeId, RegionId};
use quorate_txn::{
    Ask, CommitList, Coordinator, Echoes, Exchange, Fate, Handle, Heard, Home, Next, Step, Terms, To,
};

use super::nodes::{Answer, DATABASE, primary};
use super::{NODES, World};

pub const WRITE_LIFE: Duration = Duration::from_millis(4500);
const HOME_SILENCE: Duration = Duration::from_millis(350);

/// A client's request.
#[derive(Clone)]
pub struct Call {
    pub work: usize,
    pub group: usize,
    pub handle: Handle,
    pub ask: Ask,
    pub mutations: Vec<Mutation>,
    /// Whether its transaction was open when it arrived.
    pub finds_it_open: bool,
}

/// One process of a gateway.
pub struct Gateway {
    pub coordinator: Coordinator,
    echoes: Echoes,
    list: List,
    /// The calls in progress, each under the number of its latest sending.
    calls: BTreeMap<u64, (Call, Exchange)>,
}

#[derive(Clone)]
struct List([u8; 8], Arc<Mutex<Records>>);

#[derive(Default)]
struct Records {
    values: BTreeMap<[u8; 16], (u64, Vec<u8>)>,
    complete_from: u64,
}

impl CommitList for List {
    fn name(&self) -> [u8; 8] {
        self.0
    }

    fn put(&mut self, key: [u8; 16], begun: u64, value: &[u8]) -> Result<(), String> {
        self.1.lock().unwrap().values.insert(key, (begun, value.into()));
        Ok(())
    }

    fn get(&self, key: [u8; 16]) -> Result<Option<Vec<u8>>, String> {
        Ok(self.1.lock().unwrap().values.get(&key).map(|(_, value)| value.clone()))
    }

    fn complete_from(&self) -> u64 {
        self.1.lock().unwrap().complete_from
    }
}

impl World {
    fn new_process(&mut self, list: Option<List>) -> Gateway {
        let list = list.unwrap_or_else(|| List(self.random.u64(..).to_le_bytes(), Arc::default()));
        let (mut coordinator, echoes) =
            (Coordinator::new(Box::new(list.clone())), Echoes::inherit(&list, self.now));
        coordinator.switch_off(self.broken);
        Gateway { coordinator, echoes, list, calls: BTreeMap::new() }
    }

    pub(super) fn add_gateway(&mut self) {
        let gateway = self.new_process(None);
        self.gateways.push(gateway);
    }

    pub(super) fn crash(&mut self, gateway: usize, loses_its_list: bool) {
        if loses_its_list {
            self.drop_records(gateway);
        }
        let successor =
            self.new_process(Some(self.gateways[gateway].list.clone()).filter(|_| !loses_its_list));
        for (call, _) in std::mem::replace(&mut self.gateways[gateway], successor).calls.into_values() {
            self.tell(&call, None, Answer::default());
            if let Ask::Part { .. } = call.ask {
                self.within(2000, move |world| world.put(call.work));
            }
        }
    }

    /// The list drops all that it has, as a full one drops its oldest records.
    pub(super) fn drop_records(&mut self, gateway: usize) {
        let records = &mut *self.gateways[gateway].list.1.lock().unwrap();
        let dropped = std::mem::take(&mut records.values).into_values();
        records.complete_from = dropped.map(|(begun, _)| begun + 1).fold(records.complete_from, u64::max);
        self.works.iter_mut().for_each(|work| work.is_robbed |= work.gateway == gateway);
    }

    /// The running time that a gateway has last heard may be some seconds old.
    pub(super) fn draw_handle(&mut self, gateway: usize) -> Handle {
        let (issuer, begun) =
            (self.gateways[gateway].coordinator.issuer(), self.now.0 - self.random.u64(..5_000_000));
        Handle::new(
            DATABASE,
            Terms {
                issuer,
                begun,
                read_only: false,
                read_time: None,
                secret: self.random.u128(..).to_le_bytes(),
            },
        )
    }

    pub(super) fn admit(&mut self, gateway: usize, mutations: &[Mutation]) -> bool {
        let Gateway { echoes, list, .. } = &mut self.gateways[gateway];
        echoes
            .admit(list, Mutation::hash_as_given(mutations), false, self.now)
            .expect("this list never fails")
    }

    pub(super) fn start(&mut self, gateway: usize, mut call: Call) {
        call.finds_it_open = matches!(call.ask, Ask::Rollback)
            && self.gateways[gateway].coordinator.is_open(call.handle.id, self.now);
        let mut exchange = Exchange::new(call.handle, call.ask.clone(), self.now);
        let next = self.gateways[gateway].coordinator.start(&mut exchange, self.now);
        self.follow(gateway, (call, exchange), next, Answer::default());
    }

    fn follow(&mut self, gateway: usize, (call, mut exchange): (Call, Exchange), next: Next, last: Answer) {
        if let Some(home) = exchange.take_unwanted() {
            self.send_copy(home.node, call.clone(), Step::Release(home.ticket), |_, _| {});
        }
        match next {
            Next::End(ending) => self.tell(&call, Some(ending), last),
            Next::Send(pause, to, step) => {
                let number = self.serial + 1;
                self.gateways[gateway].calls.insert(number, (call, exchange));
                self.after(pause, move |world| world.send(gateway, number, to, step));
            }
        }
    }

    /// Sends no copy of a step, one, or two. The first answer counts, and the other copy is then a stray.
    fn send(&mut self, gateway: usize, number: u64, to: To, step: Step) {
        let Some(call) = self.gateways[gateway].calls.get(&number).map(|(call, _)| call.clone()) else {
            return;
        };
        let (copies, group) =
            (usize::from(!self.has_trouble()) + usize::from(self.has_trouble()), primary(call.group).group);
        for _ in 0..copies {
            let any = NodeId { region: RegionId::default(), number: self.random.u16(..NODES as u16) };
            let node = if let To::Home(home) = to { home.node } else { any };
            self.send_copy(node, call.clone(), step.clone(), move |world, answer| {
                let home = answer.ticket.map(|ticket| Home { node, group, ticket });
                world.hear(gateway, number, home, copies > 1, answer)
            });
        }
        let (patience, fate) =
            if let To::Home(_) = to { (HOME_SILENCE, Fate::NoHome) } else { (WRITE_LIFE, Fate::Nothing) };
        self.after(patience, move |world| world.hear(gateway, number, None, copies > 0, Answer::of(fate)));
        if self.has_trouble() {
            self.within(100, move |world| {
                if let Some((call, _)) = world.gateways[gateway].calls.remove(&number) {
                    world.tell(&call, None, Answer::default());
                }
            });
        }
    }

    fn send_copy(
        &mut self,
        node: NodeId,
        call: Call,
        step: Step,
        hear: impl FnOnce(&mut World, Answer) + 'static,
    ) {
        let expires = self.now + WRITE_LIFE;
        let reply = |world: &mut World, answer| world.transmit(move |world| hear(world, answer));
        self.transmit(move |world| world.serve(node.number.into(), call, step, expires, Box::new(reply)));
    }

    fn hear(&mut self, gateway: usize, number: u64, home: Option<Home>, has_strays: bool, answer: Answer) {
        let Some((call, mut exchange)) = self.gateways[gateway].calls.remove(&number) else { return };
        let heard = Heard {
            fate: answer.fate,
            home,
            has_strays,
            is_passing: !answer.fate.is_final() && home.is_none(),
        };
        let next = self.gateways[gateway].coordinator.hear(&mut exchange, heard, self.now);
        if home.is_some() && matches!(next, Next::Send(_, To::Home(_), _)) {
            self.count("a first read is made again at the home of another");
        }
        self.follow(gateway, (call, exchange), next, answer);
    }
}
