//! The client for an address `s3://BUCKET/PREFIX?OPTION=VALUE`.

use std::error::Error;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::path::Path as ObjectPath;
use url::Url;

const MAX_RETRY_COUNT: usize = 2;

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
    for (key, value) in url.query_pairs() {
        // A plus sign in a secret is no encoded space.
        options.push((key.parse()?, value.replace(' ', "+")));
    }
    let variables = environment
        .filter(|(name, _)| name.starts_with("AWS_"))
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
        .filter(|(variable, _)| *variable != Key::Bucket)
        .filter(|(variable, _)| !options.iter().any(|(option, _)| overrides_variable(*option, *variable)));
    Ok([Vec::from_iter(variables), options].concat())
}

/// Returns the client and the prefix. Performs no request.
pub(crate) fn open_bucket(address: &str) -> Result<(AmazonS3, ObjectPath), Box<dyn Error>> {
    let url = Url::parse(address)?;
    let bucket = url
        .host_str()
        .filter(|_| url.scheme() == "s3")
        .ok_or("expected a directory or s3://BUCKET/PREFIX")?;
    let environment = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    let settings = collect_settings(&url, environment)?;
    // Without them the library would ask the metadata service of a cloud.
    if ![Key::AccessKeyId, Key::SecretAccessKey].iter().all(|key| settings.iter().any(|it| it.0 == *key)) {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the options access_key_id and secret_access_key".into());
    }
    // It fails if a provider is installed, which then serves as well.
    #[expect(deprecated, reason = "the alternative is a second cryptographic library")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
    let builder = AmazonS3Builder::new().with_bucket_name(bucket).with_allow_http(true).with_retry(retry);
    let builder = settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
    Ok((builder.build()?, ObjectPath::from_url_path(url.path())?))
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
