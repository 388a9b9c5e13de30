//! The client of an S3 bucket, and where its credentials come from.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, RetryConfig};
use url::Url;

use crate::error::with_cause;
use crate::location::refuse_logins;
use crate::{Error, Location, Result};

/// After that, the next round or another node tries again.
const RETRY_FOR: Duration = Duration::from_secs(10);

/// Settings of the client by their names in an environment, such as `AWS_REGION`.
pub type Variables = BTreeMap<String, String>;

fn config_key(variable: &str) -> Option<AmazonS3ConfigKey> {
    variable.starts_with("AWS_").then(|| variable.to_ascii_lowercase().parse().ok())?
}

/// Those of this process's variables that the client knows.
pub fn environment() -> Variables {
    let variables = std::env::vars_os();
    let variables =
        variables.filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    variables.filter(|(name, _)| config_key(name).is_some()).collect()
}

/// Reads lines of `NAME=VALUE`, as a shell or systemd would take them. The error is the number of a bad line, which may hold a secret.
fn parse_file(text: &str) -> std::result::Result<Variables, usize> {
    let parse = |line: &str| {
        let (name, value) = line.strip_prefix("export ").unwrap_or(line).split_once('=')?;
        let (name, value) = (name.trim(), value.trim());
        let quoted = ['"', '\''].into_iter().find_map(|it| value.strip_prefix(it)?.strip_suffix(it));
        name.starts_with("AWS_").then(|| (name.to_owned(), quoted.unwrap_or(value).to_owned()))
    };
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').split_terminator('\n').map(str::trim));
    let lines = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    lines.map(|(number, line)| parse(line).ok_or(number)).collect()
}

fn read_file(path: &Path) -> Result<Variables> {
    let variables = match std::fs::read_to_string(path) {
        Ok(text) => {
            parse_file(&text).map_err(|line| format!("line {line} does not have the form AWS_NAME=VALUE"))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Variables::new()),
        Err(error) => Err(error.to_string()),
    };
    variables.map_err(|why| Error::Refused(format!("cannot use {}: {why}", path.display())))
}

/// The variables that count for a location now, in rising order of rank.
pub fn variables_for(location: &Location) -> Result<[Variables; 3]> {
    let file = location.credentials_file.as_deref().map(read_file).transpose()?;
    Ok([environment(), file.unwrap_or_default(), location.variables.clone()])
}

/// The settings that each source of credentials needs. The first one names it.
const SOURCES: [&[AmazonS3ConfigKey]; 5] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
        &[MetadataEndpoint],
    ]
};

/// Whether a setting takes the place of another one of a lower rank, which the library might prefer.
fn displaces(key: &AmazonS3ConfigKey, lower: &AmazonS3ConfigKey) -> bool {
    use AmazonS3ConfigKey::{DefaultRegion, Endpoint, Region, S3Endpoint, Token};

    match (key, lower, SOURCES.iter().find(|parts| parts[0] == *key)) {
        (Region | DefaultRegion, Region | DefaultRegion, _) | (Endpoint, S3Endpoint, _) => true,
        // A session token belongs to the access key beside it.
        (_, _, Some(own)) => *lower == Token || SOURCES.iter().any(|it| it != own && it.contains(lower)),
        _ => false,
    }
}

fn configure(layers: &[Variables]) -> AmazonS3Builder {
    use AmazonS3ConfigKey::{Checksum, Client, DisableBulkDelete};

    // The library would end every request after 30 s, however large it is. The link has the deadlines.
    let mut settings = vec![(Client(ClientConfigKey::Timeout), "1 day")];
    // A bucket with Object Lock refuses a write without a checksum.
    settings.push((Checksum, "sha256"));
    for layer in layers {
        let own =
            Vec::from_iter(layer.iter().filter_map(|(name, value)| Some((config_key(name)?, &**value))));
        settings.retain(|(lower, _)| !own.iter().any(|(key, _)| displaces(key, lower)));
        settings.extend(own);
    }
    // An empty value turns it off, for a server that refuses the header.
    let has_checksum =
        settings.iter().rfind(|(key, _)| *key == Checksum).is_some_and(|(_, name)| !name.is_empty());
    settings.retain(|(key, name)| *key != Checksum || (has_checksum && !name.is_empty()));
    if !has_checksum {
        // The library gives a request that deletes several files that header in any case.
        settings.insert(0, (DisableBulkDelete, "true"));
    }
    settings.into_iter().fold(AmazonS3Builder::new(), |it, (key, value)| it.with_config(key, value))
}

/// Whether the settings name a whole source of credentials. Without one, the library would ask whatever answers at the address of
/// EC2's metadata service. It also does that if a source lacks one of its parts.
fn has_credentials(builder: &AmazonS3Builder) -> bool {
    SOURCES.iter().any(|parts| parts.iter().all(|key| builder.get_config_value(key).is_some()))
}

/// Makes the client, and sends nothing. `file` is where credentials could be put.
pub fn client(url: &Url, layers: &[Variables], file: Option<&Path>) -> Result<AmazonS3> {
    #[allow(deprecated, reason = "ring is the one library for cryptography")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    layers.iter().try_for_each(refuse_logins)?;
    let builder = configure(layers);
    if !has_credentials(&builder) {
        let place = file.map(|it| format!(" in the file {} or in the node's environment", it.display()));
        return Err(Error::Refused(format!(
            "there are no credentials for {url}. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY{}, and AWS_ENDPOINT_URL for a \
             server other than Amazon's. A web identity also needs AWS_ROLE_ARN, and a container's full URI needs \
             AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
            place.unwrap_or_default()
        )));
    }
    let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    // Only an endpoint that the operator has written with http:// is reached without TLS.
    let builder =
        builder.with_bucket_name(url.host_str().unwrap_or_default()).with_allow_http(true).with_retry(retry);
    builder.build().map_err(|error| Error::Refused(format!("cannot use {url}: {}", with_cause(&error))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variables(text: &str) -> Variables {
        parse_file(&text.replace(' ', "\n")).unwrap()
    }

    /// Bug 5610. A client only describes itself here, and makes no request.
    #[test]
    fn no_client_is_made_that_would_ask_the_metadata_service_unbidden() {
        let names = "ACCESS_KEY_ID SECRET_ACCESS_KEY WEB_IDENTITY_TOKEN_FILE ROLE_ARN CONTAINER_CREDENTIALS_RELATIVE_URI \
                     CONTAINER_CREDENTIALS_FULL_URI CONTAINER_AUTHORIZATION_TOKEN_FILE CONTAINER_AUTHORIZATION_TOKEN";
        let names = Vec::from_iter(names.split(' ').map(|name| format!("AWS_{name}=made-up")));
        let describe = |text: &str| {
            client(&"s3://bucket".parse().unwrap(), &[variables(text)], None).map(|it| format!("{it:?}"))
        };
        let asks = |client: &str| client.contains("InstanceCredentialProvider");
        assert!(asks(&describe("AWS_METADATA_ENDPOINT=http://127.0.0.1:1").unwrap()));
        for chosen in 0..1 << names.len() {
            let set = (0..).zip(&names).filter(|(bit, _)| chosen >> bit & 1 == 1);
            let set = Vec::from_iter(set.map(|(_, name)| &**name)).join(" ");
            assert!(!describe(&set).is_ok_and(|it| asks(&it)), "{set}");
        }
        for whole in [[0, 1], [2, 3], [4, 4], [5, 6]] {
            describe(&whole.map(|place| &*names[place]).join(" ")).unwrap();
        }
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let plain = variables("AWS_REGION=eu AWS_SECRET_ACCESS_KEY=a$b=#");
        let saved = "\u{feff}# Ours\r\n\r\nexport AWS_REGION = \"eu\" \r\n AWS_SECRET_ACCESS_KEY='a$b=#'";
        assert_eq!((parse_file(saved), &*plain["AWS_SECRET_ACCESS_KEY"]), (Ok(plain.clone()), "a$b=#"));
        assert_eq!([parse_file("AWS_REGION=eu\nsecret"), parse_file("[default]")], [Err(2), Err(1)]);
    }

    #[test]
    fn writes_have_a_checksum_unless_that_is_turned_off() {
        let checksum = |file| configure(&[variables(file)]).get_config_value(&AmazonS3ConfigKey::Checksum);
        assert_eq!(
            [checksum("AWS_REGION=eu"), checksum("AWS_CHECKSUM_ALGORITHM=")],
            [Some("sha256".into()), None]
        );
    }

    #[test]
    fn without_checksums_files_are_deleted_one_by_one() {
        let singly =
            |file| configure(&[variables(file)]).get_config_value(&AmazonS3ConfigKey::DisableBulkDelete);
        assert_eq!(
            ["AWS_REGION=eu", "AWS_CHECKSUM_ALGORITHM="].map(singly),
            ["false", "true"].map(|it| Some(it.into()))
        );
    }

    /// Bug 9357.
    #[test]
    fn the_file_outranks_the_environment_however_each_names_a_setting() {
        use AmazonS3ConfigKey::{AccessKeyId, Region, S3Endpoint, SecretAccessKey};
        let environment = variables(
            "AWS_ACCESS_KEY_ID=old AWS_SECRET_ACCESS_KEY=old AWS_REGION=old AWS_ENDPOINT_URL_S3=old",
        );
        let are_old = |file| {
            let builder = configure(&[environment.clone(), variables(file)]);
            assert!(has_credentials(&builder));
            [AccessKeyId, SecretAccessKey, Region, S3Endpoint]
                .map(|it| builder.get_config_value(&it) == Some("old".into()))
        };
        assert_eq!(are_old("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI=/new"), [false, false, true, true]);
        assert_eq!(are_old("AWS_DEFAULT_REGION=new AWS_ENDPOINT_URL=new"), [true, true, false, false]);
        assert_eq!(are_old("AWS_SECRET_ACCESS_KEY=new AWS_ROLE_ARN=new"), [true, false, true, true]);
    }

    #[test]
    fn a_new_access_key_does_not_get_the_old_ones_session_token() {
        let token = |file| {
            let layers = [variables("AWS_ACCESS_KEY_ID=old AWS_SESSION_TOKEN=old"), variables(file)];
            configure(&layers).get_config_value(&AmazonS3ConfigKey::Token)
        };
        assert_eq!([token("AWS_REGION=eu"), token("AWS_ACCESS_KEY_ID=new")], [Some("old".into()), None]);
    }
}
