//! A grant as it is stored and sent to peers. A stored struct can get no new field, so how it
//! reads is part of the access level here.

use std::sync::Arc;

use quorate_call::token::Access::{Admin, Read, Write};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum Access {
    Read,
    Write,
    Admin,
    ReadWithoutMajority,
    WriteAndReadWithoutMajority,
    AdminAndReadWithoutMajority,
    WithProvisionalReads { is_admin: bool, reads_without_majority: bool },
}

#[derive(Serialize, Deserialize)]
struct Grant {
    access: Access,
    projects: Option<Vec<String>>,
}

pub fn serialize<S: Serializer>(
    grant: &quorate_call::token::Grant,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let access = match (grant.access, grant.reads_without_majority) {
        (access, reads_without_majority) if grant.reads_provisionally(false) => {
            Access::WithProvisionalReads { is_admin: access == Admin, reads_without_majority }
        }
        (Read, false) => Access::Read,
        (Write, false) => Access::Write,
        (Admin, false) => Access::Admin,
        (Read, true) => Access::ReadWithoutMajority,
        (Write, true) => Access::WriteAndReadWithoutMajority,
        (Admin, true) => Access::AdminAndReadWithoutMajority,
    };
    Grant { access, projects: grant.projects.clone() }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Arc<quorate_call::token::Grant>, D::Error> {
    let Grant { access, projects } = Grant::deserialize(deserializer)?;
    let provisional_reads = matches!(access, Access::WithProvisionalReads { .. });
    let (access, reads_without_majority) = match access {
        Access::Read => (Read, false),
        Access::Write => (Write, false),
        Access::Admin => (Admin, false),
        Access::ReadWithoutMajority => (Read, true),
        Access::WriteAndReadWithoutMajority => (Write, true),
        Access::AdminAndReadWithoutMajority => (Admin, true),
        Access::WithProvisionalReads { is_admin, reads_without_majority } => {
            (if is_admin { Admin } else { Write }, reads_without_majority)
        }
    };
    Ok(Arc::new(quorate_call::token::Grant { access, projects, reads_without_majority, provisional_reads }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Stored(#[serde(with = "super")] Arc<quorate_call::Grant>);

    #[test]
    fn every_grant_keeps_its_bytes() {
        let kinds =
            [false, true].into_iter().flat_map(|right| [Read, Write, Admin].map(|access| (access, right)));
        for (byte, (access, reads_without_majority)) in (0..).zip(kinds) {
            let grant = quorate_call::Grant {
                access,
                projects: Some(vec!["p".into()]),
                reads_without_majority,
                provisional_reads: false,
            };
            let provisional =
                Stored(quorate_call::Grant { provisional_reads: access != Read, ..grant.clone() }.into());
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&provisional).unwrap()), Ok(provisional));
            let (grant, bytes) = (Stored(grant.into()), [byte, 1, 1, 1, b'p']);
            assert_eq!(postcard::to_stdvec(&grant).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(&bytes), Ok(grant));
        }
    }
}
