//! One entity of an import: decoding it, moving it to its new project, and checking it as a node will.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow};
use prost::Message;
use quorate_entity::pb::mutation::Operation;
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Mutation, Scope, is_reserved, pb};
use quorate_json::Form;

use super::older;
use crate::data::notation::show_key;
use crate::data::tree::check_complete;

/// The parts of a partition, in the order that the arrays here have.
pub const DIMENSIONS: [&str; 3] = ["project", "database", "namespace"];

/// Turns lines and records into upserts.
pub struct Parser {
    /// What each dimension of the keys becomes, unless it stays.
    pub destination: [Option<String>; 3],
    /// The databases that the input has entities of. A pipe does not tell that in advance.
    pub databases: Option<BTreeSet<String>>,
    /// Whether metadata count the records. Otherwise one that cannot be decoded may be the only sign of a missing block.
    pub is_counted: bool,
}

/// A valid line.
pub struct Parsed {
    pub upsert: Operation,
    /// The partition that its key had in the file.
    pub origin: [String; 3],
}

/// What a record or a line has.
pub enum Item {
    Entity(Parsed),
    /// Such as a statistic.
    DatastoresOwn,
    /// An entity of Datastore's export that cannot be stored. Nobody can edit such an export, so it holds up no other.
    Unfit(anyhow::Error),
}

fn is_datastores_own(key: &pb::Key) -> bool {
    key.path.last().is_some_and(|last| is_reserved(last.kind.as_bytes()))
}

fn name_of(key: &pb::Key) -> String {
    match key.partition_id.as_ref().map_or("", |it| &it.namespace_id) {
        "" => show_key(key),
        namespace => format!("{} in the namespace {namespace:?}", show_key(key)),
    }
}

fn dimensions(key: &mut pb::Key) -> [&mut String; 3] {
    let pb::PartitionId { project_id, database_id, namespace_id } = key.partition_id.get_or_insert_default();
    [project_id, database_id, namespace_id]
}

impl Parser {
    pub fn parse(&self, line: &[u8]) -> Result<Parsed> {
        let encoded =
            Form::of("Entity").expect("Datastore has entities").to_exact_protobuf(line).map_err(|error| {
                anyhow!(
                    "it is not an entity in Datastore's JSON form: {}",
                    error.to_string().replace("at line 1 column", "at column")
                )
            })?;
        self.check(pb::Entity::decode(&encoded[..])?)
    }

    /// The same for a record of Datastore's export.
    pub fn parse_record(&self, record: &[u8]) -> Result<Item> {
        let (key, flaw) = match older::decode(record) {
            Ok(entity) if entity.key.as_ref().is_some_and(|key| !is_datastores_own(key)) => {
                match self.check(entity) {
                    Ok(parsed) => return Ok(Item::Entity(parsed)),
                    Err(why) => (older::key_of(record)?, Some(why)),
                }
            }
            Err(why) if !self.is_counted => {
                return Err(why
                    .context("it may be damaged. Copy the file again, or import the export's whole folder"));
            }
            other => (older::key_of(record)?, other.err()),
        };
        Ok(match flaw {
            Some(why) if !is_datastores_own(&key) => Item::Unfit(why.context(name_of(&key))),
            _ => Item::DatastoresOwn,
        })
    }

    fn check(&self, mut entity: pb::Entity) -> Result<Parsed> {
        let key = entity.key.as_mut().context("the entity has no key")?;
        // A second run would give it another id, and so make a copy of it.
        check_complete(key)?;
        let origin = dimensions(key).map(|it| it.clone());
        // A key without a project belongs to whichever it is sent to.
        let mut home = origin.clone();
        if let ("", Some(project)) = (home[0].as_str(), &self.destination[0]) {
            home[0].clone_from(project);
        }
        self.move_entity(&mut entity, &home)?;

        let [project, database] = [0, 1].map(|n| self.destination[n].as_ref().unwrap_or(&origin[n]));
        let upsert = Operation::Upsert(entity);
        let mut encoded = Vec::with_capacity(upsert.encoded_len());
        upsert.encode(&mut encoded);
        let checked = Mutation::parse_commit(Scope::new(project, database)?, [&encoded[..]], false, |_| 0)?;
        // A second run would take another number, and the root's own line may set the counter back.
        anyhow::ensure!(
            !checked.iter().any(Mutation::takes_numbers),
            "an import cannot take a number with __next__: give the number itself"
        );
        Ok(Parsed { upsert, origin })
    }

    fn move_entity(&self, entity: &mut pb::Entity, origin: &[String; 3]) -> Result<()> {
        entity.key.iter_mut().try_for_each(|key| self.move_key(key, origin))?;
        entity.properties.values_mut().try_for_each(|value| self.move_value(value, origin))
    }

    fn move_value(&self, value: &mut pb::Value, origin: &[String; 3]) -> Result<()> {
        match &mut value.value_type {
            Some(ValueType::KeyValue(key)) => self.move_key(key, origin),
            Some(ValueType::EntityValue(entity)) => self.move_entity(entity, origin),
            Some(ValueType::ArrayValue(array)) => {
                array.values.iter_mut().try_for_each(|it| self.move_value(it, origin))
            }
            _ => Ok(()),
        }
    }

    fn move_key(&self, key: &mut pb::Key, origin: &[String; 3]) -> Result<()> {
        let mut moved = pb::Key { partition_id: key.partition_id.clone(), path: Vec::new() };
        let own = dimensions(&mut moved);
        // A node fills these in alike, and leaves a key without a path alone.
        if own[0].is_empty() && key.path.is_empty() {
            return Ok(());
        } else if own[0].is_empty() {
            own[0].clone_from(&origin[0]);
            if own[1].is_empty() {
                own[1].clone_from(&origin[1]);
            }
        }
        if self.is_moved(own.each_ref().map(|it| it.as_str()), origin)? {
            own.into_iter()
                .zip(&self.destination)
                .for_each(|(own, new)| new.iter().for_each(|new| own.clone_from(new)));
            key.partition_id = moved.partition_id;
        }
        Ok(())
    }

    /// Whether a partition moves with an entity of that `origin`. It must agree with it in the project, and in the database
    /// and the namespace if those are named. A namespace moves in each database that the input has.
    fn is_moved(&self, partition: [&str; 3], origin: &[String; 3]) -> Result<bool> {
        if (0..3).any(|n| self.destination[n].is_some() && partition[n] != origin[n]) {
            return Ok(false);
        }
        let ([_, database, _], [.., namespace]) = (partition, &self.destination);
        if database == origin[1] || namespace.as_ref().is_none_or(|new| *new == origin[2]) {
            return Ok(true);
        }
        self.databases.as_ref().map(|all| all.contains(database)).with_context(|| {
            format!(
                "it has a key into the database {database:?}, which --namespace moves only if the input has that database. \
                 A pipe cannot be read ahead, so import from a file"
            )
        })
    }
}
