//! Short names, for scripts and traces. Regions are `a` to `g`; their nodes are `a`, `a2`, `a3`, `a4`.

use std::fmt;
use std::ops::{BitAnd, BitOr, Not};
use std::str::FromStr;

use quorate_protocol::{GroupId, MAX_REGIONS, NodeId, RegionId, RegionSet};

/// A machine of the simulated world, in use or not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(u8);

impl Node {
    pub const PER_REGION: usize = 4;
    pub const COUNT: usize = MAX_REGIONS * Node::PER_REGION;

    pub fn new(region: RegionId, number: usize) -> Node {
        assert!(number < Node::PER_REGION);
        Node((number * MAX_REGIONS + region.index()) as u8)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }

    pub fn region(self) -> RegionId {
        RegionId::new(self.index() % MAX_REGIONS)
    }

    pub fn id(self) -> NodeId {
        NodeId { region: self.region(), number: (self.index() / MAX_REGIONS) as u16 }
    }
}

impl From<NodeId> for Node {
    fn from(id: NodeId) -> Node {
        Node::new(id.region, usize::from(id.number))
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id().number {
            0 => write!(f, "{}", letter(self.region())),
            number => write!(f, "{}{}", letter(self.region()), number + 1),
        }
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(name: &str) -> Result<Node, String> {
        Nodes::ALL
            .iter()
            .find(|node| node.to_string() == name)
            .ok_or_else(|| format!("no node is called {name}"))
    }
}

/// A set of machines, written by joining their names (`aa2c`), or as `all`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Nodes(u32);

impl Nodes {
    pub const ALL: Nodes = Nodes((1 << Node::COUNT) - 1);

    pub fn of_regions(regions: RegionSet) -> Nodes {
        Nodes::ALL.iter().filter(|node| regions.contains(node.region())).collect()
    }

    pub fn contains(self, node: Node) -> bool {
        self.0 & (1 << node.0) != 0
    }

    pub fn iter(mut self) -> impl Iterator<Item = Node> + Clone {
        std::iter::from_fn(move || {
            let first = (self.0 != 0).then(|| Node(self.0.trailing_zeros() as u8));
            self.0 &= self.0.wrapping_sub(1);
            first
        })
    }
}

impl From<Node> for Nodes {
    fn from(node: Node) -> Nodes {
        Nodes(1 << node.0)
    }
}

impl FromIterator<Node> for Nodes {
    fn from_iter<I: IntoIterator<Item = Node>>(nodes: I) -> Nodes {
        nodes.into_iter().fold(Nodes(0), |set, node| set | node.into())
    }
}

impl BitOr for Nodes {
    type Output = Nodes;

    fn bitor(self, other: Nodes) -> Nodes {
        Nodes(self.0 | other.0)
    }
}

impl BitAnd for Nodes {
    type Output = Nodes;

    fn bitand(self, other: Nodes) -> Nodes {
        Nodes(self.0 & other.0)
    }
}

impl Not for Nodes {
    type Output = Nodes;

    fn not(self) -> Nodes {
        Nodes(!self.0) & Nodes::ALL
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Nodes::ALL {
            write!(f, "all")
        } else {
            self.iter().try_for_each(|node| write!(f, "{node}"))
        }
    }
}

impl FromStr for Nodes {
    type Err = String;

    fn from_str(names: &str) -> Result<Nodes, String> {
        if names == "all" {
            return Ok(Nodes::ALL);
        }
        let starts: Vec<usize> = names.match_indices(char::is_alphabetic).map(|(start, _)| start).collect();
        let ends = starts.iter().skip(1).copied().chain([names.len()]);
        starts.iter().zip(ends).map(|(&start, end)| names[start..end].parse()).collect()
    }
}

pub fn letter(region: RegionId) -> char {
    char::from(b'a' + region.index() as u8)
}

pub fn letters(regions: RegionSet) -> String {
    if regions == RegionSet::NONE { "none".into() } else { regions.iter().map(letter).collect() }
}

/// Group `number`. Consecutive numbers are spread over the shards.
pub fn group(number: u8) -> GroupId {
    let mut id = [0; 16];
    (id[0], id[15]) = (number.reverse_bits(), number);
    GroupId(id)
}

pub fn group_number(group: GroupId) -> u8 {
    group.0[15]
}
