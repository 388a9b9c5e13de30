//! Who the users are, where they live, and who does what next. Users are numbered from the busiest.

use quorate_lab::Region;

use crate::load::{Slice, dice};

const SKEW: f64 = 0.9;
const MAX_MAILBOX: u32 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    DeliverAtOnce,
    Deliver,
    Change,
    EditCard,
    State,
    Open,
    List,
}

impl Kind {
    pub fn some_write(random: &mut fastrand::Rng) -> Kind {
        match random.u8(..100) {
            0..15 => Kind::DeliverAtOnce,
            15..30 => Kind::Deliver,
            30..85 => Kind::Change,
            _ => Kind::EditCard,
        }
    }

    pub fn some_read(random: &mut fastrand::Rng) -> Kind {
        [Kind::State, Kind::State, Kind::Open, Kind::List][random.usize(..4)]
    }

    pub fn is_write(self) -> bool {
        !matches!(self, Kind::State | Kind::Open | Kind::List)
    }

    pub fn is_delivery(self) -> bool {
        matches!(self, Kind::DeliverAtOnce | Kind::Deliver)
    }
}

/// What the users' mailboxes hold before the load begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mailboxes {
    /// The busiest 5% of users have 20 messages or more, two with bodies. The others have one message
    Small,
    /// Every user has 30 messages or more, all with bodies. `mail` then limits the nodes' memory
    Full,
}

/// Everything about a user follows from the seed, so it takes no memory and no agreement.
#[derive(Clone, Copy, Debug)]
pub struct Users {
    pub seed: u32,
    pub count: u32,
    /// Whether users keep to their own regions.
    pub locality: bool,
    /// What the preload gives them.
    pub mailboxes: Mailboxes,
}

impl Users {
    pub fn home(user: u32) -> Region {
        Region::ALL[user as usize % 5]
    }

    /// The user who lives in `home`, is about as busy as `user`, and is in the same slice.
    fn neighbour(user: u32, home: Region) -> u32 {
        user / 5 * 5 + home.index() as u32
    }

    pub fn second_region(&self, user: u32) -> Option<Region> {
        let draw = dice((self.seed, user, "second")).usize(..40);
        (draw < 4).then(|| Region::ALL[(user as usize + 1 + draw) % 5])
    }

    pub fn has_device_in(&self, user: u32, region: Region) -> bool {
        !self.locality || region == Users::home(user) || Some(region) == self.second_region(user)
    }

    pub fn origin(&self, user: u32, kind: Kind, random: &mut fastrand::Rng) -> Region {
        if kind.is_delivery() || !self.locality {
            return Region::ALL[random.usize(..5)];
        }
        self.second_region(user).filter(|_| random.u8(..3) == 0).unwrap_or(Users::home(user))
    }

    fn is_busy(&self, user: u32) -> bool {
        user < self.count / 20
    }

    /// Whether the preload gives this message a body.
    pub fn preloads_body(&self, user: u32, message: i64) -> bool {
        self.mailboxes == Mailboxes::Full
            || self.is_busy(user) && message + 1 >= self.preloaded_messages(user).into()
    }

    /// The numbers follow a Pareto law, whose mean is one and a half times its least value.
    pub fn preloaded_messages(&self, user: u32) -> u32 {
        let least = match self.mailboxes {
            Mailboxes::Full => 30,
            Mailboxes::Small if self.is_busy(user) => 20,
            Mailboxes::Small => return 1,
        };
        if user == 0 {
            return MAX_MAILBOX.min(self.count);
        }
        let messages = f64::from(least) / (1.0 - dice((self.seed, user, "messages")).f64()).cbrt();
        MAX_MAILBOX.min(messages.round() as u32)
    }
}

/// Users are dealt to slices five at a time, so that each slice has all regions alike.
impl Slice {
    pub fn user(self, place: u32) -> u64 {
        (u64::from(place / 5) * u64::from(self.count) + u64::from(self.index)) * 5 + u64::from(place % 5)
    }

    pub fn place(self, user: u32) -> u32 {
        user / 5 / self.count * 5 + user % 5
    }

    pub fn users(self, count: u32) -> impl Iterator<Item = u32> {
        (0..).map_while(move |place| u32::try_from(self.user(place)).ok().filter(|&user| user < count))
    }
}

/// Zipf's law with its head cut flat, so that no mailbox gets more than one write a second.
#[derive(Clone, Copy)]
pub struct Popularity {
    users: f64,
    /// The users at the cap.
    head: f64,
    /// The area under the curve, in units of the cap.
    area: f64,
}

impl Popularity {
    pub fn new(users: u32, writes_a_second: f64) -> Popularity {
        let users = f64::from(users);
        let area = |head: f64| head + head * ((users / head).powf(1.0 - SKEW) - 1.0) / (1.0 - SKEW);
        let (mut low, mut high) = (1.0, users);
        for _ in 0..50 {
            let middle = (low + high) / 2.0;
            if area(middle) < writes_a_second { low = middle } else { high = middle }
        }
        Popularity { users, head: high, area: area(high) }
    }

    /// Draws from all users, then takes the slice's nearest one, among those of the `home` if there is one.
    pub fn pick(&self, slice: Slice, home: Option<Region>, random: &mut fastrand::Rng) -> Option<u32> {
        let mut rank = random.f64() * self.area;
        if rank > self.head {
            rank = self.head * (1.0 + (rank / self.head - 1.0) * (1.0 - SKEW)).powf(1.0 / (1.0 - SKEW));
        }
        let drawn = home.map_or(rank as u32, |home| Users::neighbour(rank as u32, home));
        let user = slice.user(slice.place(drawn));
        (user < self.users as u64).then_some(user as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn popularity_is_capped_then_follows_zipf() {
        let (popularity, mut random) = (Popularity::new(480_000, 2000.0), dice(1));
        let mut hits = vec![0.0; 480_000];
        for _ in 0..2000 * 1000 {
            hits[popularity.pick(Slice::WHOLE, None, &mut random).unwrap() as usize] += 0.001;
        }
        let mean =
            |users: std::ops::Range<usize>| hits[users.clone()].iter().sum::<f64>() / users.len() as f64;
        assert!((mean(0..50) - 1.0).abs() < 0.02);
        assert!((mean(1000..2000) / mean(10_000..20_000) / 10f64.powf(SKEW) - 1.0).abs() < 0.02);
    }

    #[test]
    fn slices_share_out_every_user_once() {
        let mut all: Vec<_> = (0..7).flat_map(|index| Slice { index, count: 7 }.users(1003)).collect();
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..1003));
    }

    #[test]
    fn the_population_is_as_specified() {
        let users = Users { seed: 1, count: 480_000, locality: true, mailboxes: Mailboxes::Small };
        let roaming = (0..users.count).filter_map(|user| Some((user, users.second_region(user)?)));
        let roaming = roaming.inspect(|&(user, second)| assert_ne!(second, Users::home(user))).count();
        assert!((47_000..49_000).contains(&roaming));
        let messages: u32 = (1..24_000).map(|user| users.preloaded_messages(user)).sum();
        assert!((29..=30).contains(&(messages / 24_000)));
        assert_eq!((users.preloaded_messages(0), users.preloaded_messages(24_000)), (100_000, 1));
    }

    #[test]
    fn every_full_mailbox_has_thirty_messages_with_bodies_and_some_have_many_more() {
        let users = Users { seed: 1, count: 50_000, locality: true, mailboxes: Mailboxes::Full };
        let sizes: Vec<_> = (1..users.count).map(|user| users.preloaded_messages(user)).collect();
        assert_eq!(sizes.iter().min(), Some(&30));
        assert!((44..=45).contains(&(sizes.iter().sum::<u32>() / users.count)));
        assert!(sizes.iter().any(|&size| size > 500));
        assert!(users.preloads_body(49_999, 1));
    }
}
