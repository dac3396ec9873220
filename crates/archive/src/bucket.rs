//! The client for an address `s3://BUCKET/PREFIX?OPTION=VALUE`.

use std::error::Error;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, ClientOptions, RetryConfig};
use url::Url;

use crate::secrets::{Secrets, may_contain_secret};

const MAX_RETRY_COUNT: usize = 2;
const MAX_OPTION_NAME_BYTES: usize = 32;

pub(crate) struct Bucket {
    pub store: AmazonS3,
    pub prefix: ObjectPath,
    pub secrets: Secrets,
}

fn is_secret(key: Key) -> bool {
    matches!(key, Key::SecretAccessKey | Key::Token | Key::Client(ClientConfigKey::ProxyUrl))
        || key.as_ref().ends_with("key_base64")
}

/// An unknown name is quoted only if it cannot be a part of a secret.
fn parse_option_name(index: usize, name: &str) -> Result<Key, String> {
    name.parse().map_err(|_| {
        let is_word = name.len() <= MAX_OPTION_NAME_BYTES
            && name.bytes().all(|it| it == b'_' || it.is_ascii_lowercase());
        format!(
            "option {} has an unknown name{}",
            index + 1,
            if is_word { format!(": {name}") } else { String::new() }
        )
    })
}

/// Returns whether `option` replaces the environment variable `variable`. The library would otherwise prefer the variable,
/// or combine the two.
fn overrides_variable(option: Key, variable: Key) -> bool {
    option == variable
        || matches!(
            (option, variable),
            (Key::Endpoint, Key::S3Endpoint)
                | (Key::DefaultRegion, Key::Region)
                | (Key::AccessKeyId, Key::Token)
        )
}

/// The `AWS_` variables of `environment` supply only the settings that the options of `url` omit.
fn collect_settings(
    url: &Url,
    environment: impl Iterator<Item = (String, String)>,
) -> Result<Vec<(Key, String)>, Box<dyn Error>> {
    let mut options = Vec::new();
    for (index, (name, value)) in url.query_pairs().enumerate() {
        // A plus sign in a secret is no encoded space.
        options.push((parse_option_name(index, &name)?, value.replace(' ', "+")));
    }
    let variables = environment
        .filter(|(name, _)| name.starts_with("AWS_"))
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
        .filter(|(variable, _)| *variable != Key::Bucket)
        .filter(|(variable, _)| !options.iter().any(|(option, _)| overrides_variable(*option, *variable)));
    Ok([Vec::from_iter(variables), options].concat())
}

/// Performs no request.
pub(crate) fn open_bucket(address: &str) -> Result<Bucket, Box<dyn Error>> {
    let url = Url::parse(address)?;
    let bucket = url
        .host_str()
        .filter(|_| url.scheme() == "s3")
        .ok_or("expected a directory or s3://BUCKET/PREFIX")?;
    let environment = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    let settings = collect_settings(&url, environment)?;
    if let Some((key, _)) = settings.iter().find(|(key, value)| !is_secret(*key) && may_contain_secret(value))
    {
        return Err(format!(
            "the value of {} contains credentials; separate the options with &",
            key.as_ref()
        )
        .into());
    }
    let secrets = Secrets(settings.iter().filter(|it| is_secret(it.0)).map(|it| it.1.clone()).collect());
    // Without them the library would ask the metadata service of a cloud.
    if ![Key::AccessKeyId, Key::SecretAccessKey].iter().all(|key| settings.iter().any(|it| it.0 == *key)) {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the options access_key_id and secret_access_key".into());
    }
    // It fails if a provider is installed, which then serves as well.
    #[expect(deprecated, reason = "the alternative is a second cryptographic library")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // `ObjectLocation` has timeouts that follow the progress of a request.
    let client_options = ClientOptions::new().with_timeout_disabled();
    let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
    let builder = AmazonS3Builder::new()
        .with_client_options(client_options)
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_retry(retry);
    let builder = settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
    let store = builder.build().map_err(|error| secrets.describe_error(error))?;
    Ok(Bucket { store, prefix: ObjectPath::from_url_path(url.path())?, secrets })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_override_environment_variables() {
        let list_values = |options: &str| {
            let environment = [
                ("AWS_ENDPOINT_URL_S3", "variable-endpoint"),
                ("AWS_SESSION_TOKEN", "variable-token"),
                ("AWS_REGION", "variable-region"),
                ("AWS_BUCKET", "variable-bucket"),
            ];
            let url = Url::parse(&format!("s3://history?{options}")).unwrap();
            let settings =
                collect_settings(&url, environment.into_iter().map(|it| (it.0.into(), it.1.into())));
            Vec::from_iter(settings.unwrap().into_iter().map(|(_, value)| value))
        };
        assert_eq!(list_values(""), ["variable-endpoint", "variable-token", "variable-region"]);
        assert_eq!(list_values("endpoint=a&access_key_id=b&default_region=c"), ["a", "b", "c"]);
    }
}
