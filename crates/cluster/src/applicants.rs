//! Nodes that have asked to join, and wait for an operator. They are no members: nobody answers them, or counts on them.

use quorate_protocol::RegionId;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Command};

const SECTION: &str = "applicants";

/// A node that has proven a new name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// The name in its certificate.
    pub name: String,
    /// The region that it wants to be in.
    pub region: RegionId,
    /// Its peer address.
    pub address: String,
}

impl ClusterMap {
    /// The nodes that wait. If the section is lost, they ask again.
    pub fn applicants(&self) -> Vec<Applicant> {
        let all = self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok());
        let mut all: Vec<Applicant> = all.unwrap_or_default();
        all.retain(|it| self.members().all(|member| !member.name.eq_ignore_ascii_case(&it.name)));
        all
    }

    /// Lists a node as waiting, in place of any other of its name. For a member it changes nothing.
    pub fn list_applicant(&mut self, applicant: &Applicant) -> Result<(), String> {
        self.clone().enrol(&applicant.name, applicant.region, &applicant.address)?;
        let mut all = self.applicants();
        if self.named(&applicant.name).is_none() && !all.contains(applicant) {
            all.retain(|it| !it.name.eq_ignore_ascii_case(&applicant.name));
            all.push(applicant.clone());
            self.set_applicants(all);
        }
        Ok(())
    }

    /// The applicants that an order makes members. One that it retires becomes a member too, so that its name is refused.
    pub fn applicants_in(&self, command: &Command) -> Vec<Applicant> {
        let is_named = |Applicant { name, .. }: &Applicant| match command {
            Command::Add { nodes } | Command::Admit { nodes } => nodes.contains(name),
            Command::Replace { node, with } => node == name || with.as_ref() == Some(name),
            Command::Drain { .. }
            | Command::Rebuild { .. }
            | Command::Rebalance
            | Command::Pace { .. }
            | Command::Weigh { .. }
            | Command::Move { .. } => false,
        };
        self.applicants().into_iter().filter(is_named).collect()
    }

    /// Makes those applicants spares.
    pub fn admit(&mut self, command: &Command) -> Result<(), String> {
        for Applicant { name, region, address } in self.applicants_in(command) {
            self.enrol(&name, region, &address)?;
        }
        self.set_applicants(self.applicants());
        Ok(())
    }

    fn set_applicants(&mut self, all: Vec<Applicant>) {
        self.sections.remove(SECTION);
        if !all.is_empty() {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(&all).expect("names serialize"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    fn applicant(name: &str) -> Applicant {
        Applicant { name: name.into(), region: RegionId::new(0), address: "there".into() }
    }

    /// Bug 3060.
    #[test]
    fn an_order_lets_in_only_the_applicants_that_it_names_and_a_retired_one_cannot_ask_again() {
        let mut map = cluster(1, 1);
        for name in ["STRANGER", "stranger", "new"] {
            map.list_applicant(&applicant(name)).unwrap();
        }
        map.admit(&Command::Admit { nodes: vec!["new".into()] }).unwrap();
        assert!(map.named("new").is_some() && map.named("stranger").is_none());
        assert_eq!(map.applicants(), [applicant("stranger")]);

        let retirement = Command::Replace { node: "stranger".into(), with: None };
        map.admit(&retirement).and_then(|()| map.obey(&retirement)).unwrap();
        assert!(map.list_applicant(&applicant("Stranger")).is_err());
        assert!(map.sections.is_empty());
    }
}
