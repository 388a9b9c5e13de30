//! Compares the definitions of all stored types, in every crate, with `tests/fixtures/schema.txt`.
//!
//! Postcard writes no names and no counts of fields. So a field that is added, moved or given another type still compiles
//! and still passes every round trip, while the bytes on users' disks come to mean something else.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item, Variant};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const ADVICE: &str = "A stored type differs from tests/fixtures/schema.txt. What a release has stored must decode for \
    ever, so never add, remove, move or retype a field or a variant. Keep the old type for reading, and put a new one \
    under a new format byte or key (docs/formats.md). If you have only renamed or moved something, added a variant at the \
    end, or added a type, the bytes stay the same: then edit the schema as shown here.";

/// A type that has an encoding, or an alias.
struct Definition {
    name: String,
    /// As the schema has it.
    line: String,
    /// The words in the types of its fields.
    uses: Vec<String>,
}

fn text(tokens: &impl ToTokens) -> String {
    let spaced = tokens.to_token_stream().to_string();
    spaced.replace(' ', "").replace(',', ", ").replace(';', "; ")
}

fn serde_attributes(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(|it| text(it) + " ").collect()
}

fn describe_fields(fields: &Fields) -> String {
    let describe = |field: &Field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{}{name}{}", serde_attributes(&field.attrs), text(&field.ty))
    };
    let list = Vec::from_iter(fields.iter().map(describe)).join(", ");
    match fields {
        Fields::Named(_) => format!(" {{ {list} }}"),
        Fields::Unnamed(_) => format!("({list})"),
        Fields::Unit => list,
    }
}

fn define(krate: &str, item: &Item) -> Option<Definition> {
    let types = |fields: &Fields| fields.iter().map(|field| text(&field.ty) + " ").collect::<String>();
    let variant =
        |it: &Variant| format!("{}{}{}", serde_attributes(&it.attrs), it.ident, describe_fields(&it.fields));
    let (attributes, sort, name, body, used) = match item {
        Item::Struct(it) => (&it.attrs, "struct", &it.ident, describe_fields(&it.fields), types(&it.fields)),
        Item::Enum(it) => {
            let body = format!(" {{ {} }}", Vec::from_iter(it.variants.iter().map(variant)).join(", "));
            (&it.attrs, "enum", &it.ident, body, it.variants.iter().map(|it| types(&it.fields)).collect())
        }
        Item::Impl(it) if it.trait_.as_ref().is_some_and(|it| text(&it.1).ends_with("Serialize")) => {
            let name = text(&it.self_ty);
            return Some(Definition {
                line: format!("{krate}: type {name} is encoded by hand"),
                name,
                uses: Vec::new(),
            });
        }
        Item::Type(it) if it.ident != "Result" => {
            (&it.attrs, "type", &it.ident, format!(" = {}", text(&it.ty)), text(&it.ty))
        }
        _ => return None,
    };
    let is_encoded =
        attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("erialize"));
    (is_encoded || sort == "type").then(|| Definition {
        name: name.to_string(),
        line: format!("{krate}: {}{sort} {name}{body}", serde_attributes(attributes)),
        uses: used.split(|it: char| !it.is_alphanumeric()).map(str::to_owned).collect(),
    })
}

fn collect(krate: &str, folder: &Path, found: &mut Vec<Definition>) {
    for path in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        if path.is_dir() {
            collect(krate, &path, found);
        } else if path.extension().is_some_and(|it| it == "rs") {
            let file = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap();
            found.extend(file.items.iter().filter_map(|item| define(krate, item)));
        }
    }
}

#[test]
fn no_stored_type_has_changed() {
    let mut defined = Vec::new();
    for krate in fs::read_dir(format!("{ROOT}/crates")).unwrap().map(Result::unwrap) {
        collect(krate.file_name().to_str().unwrap(), &krate.path().join("src"), &mut defined);
    }
    let schema = fs::read_to_string(format!("{ROOT}/tests/fixtures/schema.txt")).unwrap();
    let listed = BTreeSet::from_iter(schema.lines().filter(|line| !line.starts_with('#')));
    let named = |name: &str| Vec::from_iter(defined.iter().filter(|it| it.name == name).map(|it| &*it.line));

    let mut differences = BTreeSet::new();
    for &line in &listed {
        let Some(definition) = defined.iter().find(|it| it.line == line) else {
            let mut words =
                line.split([' ', '(']).skip_while(|word| !["struct", "enum", "type"].contains(word));
            let now = named(words.nth(1).unwrap()).into_iter().filter(|it| !listed.contains(it));
            differences.insert(format!("- {line}\n{}", String::from_iter(now.map(|it| format!("+ {it}\n")))));
            continue;
        };
        // Whatever a stored type contains is stored too.
        for mut candidates in definition.uses.iter().map(|name| named(name)) {
            let is_near = |other: &&str| other.split(':').next() == line.split(':').next();
            if candidates.iter().any(is_near) {
                candidates.retain(is_near);
            }
            if !candidates.is_empty() && !candidates.iter().any(|it| listed.contains(it)) {
                differences.insert(format!("+ {}\n", candidates.join("\n  or ")));
            }
        }
    }
    assert!(differences.is_empty(), "{ADVICE}\n\n{}", String::from_iter(differences));
}
