//! Refuses a mirror or a witness whose settings resolve to another bucket than its URL names, so that one failure would
//! take both.

use object_store::azure::AzureConfigKey;
use object_store::path::Path;
use slotdb_format::store::PutCondition;

use super::environment::Environment;
use super::mirror::{MIRROR_VARIABLE_PREFIX, WITNESS_VARIABLE_PREFIX, select_settings};
use super::page_source::PageSource;
use super::probe_paths::{PROBE_DIRECTORY, create_probe_path};
use super::{Bucket, BucketError, parse_bucket_url, retry_request};

/// One of the three buckets of a mirrored database.
struct Member<'a> {
    subject: &'static str,
    bucket: &'a Bucket,
    /// The variables with which `bucket` was opened.
    environment: Environment,
}

impl Bucket {
    /// Fails with [`BucketError::SharedBucket`] if two of this bucket, `mirror` and `witness` are one, or are in one storage
    /// account of Azure. Two that have the same name and endpoint pass, since their URLs state that. Call it after the
    /// probes of `mirror` and `witness`; it writes one more probe object to each.
    pub async fn require_separate_buckets(&self, mirror: &Self, witness: Option<&Self>) -> Result<(), BucketError> {
        let mut members = vec![Member { subject: "database", bucket: self, environment: Environment::read() }];
        let witness = witness.map(|bucket| ("witness", bucket, WITNESS_VARIABLE_PREFIX));
        for (subject, bucket, variable_prefix) in
            [("mirror", mirror, MIRROR_VARIABLE_PREFIX)].into_iter().chain(witness)
        {
            let access = (variable_prefix, &None, &None);
            let (_, environment) = select_settings(&self.options, bucket.get_url(), access, Environment::read());
            let member = Member { subject, bucket, environment };
            let path = create_probe_path();
            retry_request(|| bucket.put_object(&path, vec!["separate".into()], PutCondition::Overwrite)).await?;
            let checks = members.iter().map(|earlier| member.require_separation(earlier, &path));
            let result = futures::future::try_join_all(checks).await;
            // Nothing reads the object, and a later probe deletes one that remains.
            _ = retry_request(|| bucket.delete_object(&path)).await;
            result?;
            members.push(member);
        }
        Ok(())
    }

    /// Whether this bucket's settings reach the probe object `path` of `other`. Credentials that may not list its prefix do not.
    async fn reaches_probe(&self, other: &Self, path: &Path) -> Result<bool, BucketError> {
        let Some(([own, _], [other, _])) = self.direct_stores.as_ref().zip(other.direct_stores.as_ref()) else {
            return Ok(false);
        };
        let source = PageSource { store: own.page_source.store.clone(), prefix: other.page_source.prefix.clone() };
        let directory = Path::from(PROBE_DIRECTORY);
        let list_probes =
            async || Ok(self.limit_duration(path, 0, source.list_page(&directory, None, None, None)).await??);
        match retry_request(list_probes).await {
            Ok(page) => Ok(page.objects.iter().any(|object| object.location == *path)),
            Err(error) if error.is_transient() => Err(error),
            Err(_) => Ok(false),
        }
    }
}

impl Member<'_> {
    /// `path` is a probe object of this member.
    async fn require_separation(&self, earlier: &Self, path: &Path) -> Result<(), BucketError> {
        let (name, earlier_name) = (self.get_bucket_name()?, earlier.get_bucket_name()?);
        if name == earlier_name && self.bucket.options.endpoint == earlier.bucket.options.endpoint {
            return Ok(());
        }
        let (subject, earlier_subject, account) = (self.subject, earlier.subject, self.find_azure_account()?);
        let problem = if account.is_some() && account == earlier.find_azure_account()? {
            format!(
                "is in the storage account of the {earlier_subject}, and so in its region; name another account with the \
                 variables SLOTDB_{}_AZURE_*",
                subject.to_ascii_uppercase()
            )
        } else if earlier.bucket.reaches_probe(self.bucket, path).await? {
            format!(
                "resolves to the bucket of the {earlier_subject}; with AWS_VIRTUAL_HOSTED_STYLE_REQUEST an endpoint names one \
                 bucket, so pass that of the {subject}'s bucket as --{subject}-endpoint"
            )
        } else {
            return Ok(());
        };
        Err(BucketError::SharedBucket(format!("the {subject} {} {problem}", self.bucket.get_url())))
    }

    fn get_bucket_name(&self) -> Result<(String, String), BucketError> {
        parse_bucket_url(self.bucket.get_url()).map(|url| (url.scheme, url.bucket_name))
    }

    /// The endpoint of the account, or else its name. `None` for another provider.
    fn find_azure_account(&self) -> Result<Option<String>, BucketError> {
        if self.get_bucket_name()?.0 != "az" {
            return Ok(None);
        }
        let settings = self.environment.parse_settings::<AzureConfigKey>("AZURE_", &[])?;
        let find_setting = |key| settings.iter().rfind(|(other, _)| *other == key).map(|(_, value)| value.clone());
        let endpoint = self.bucket.options.endpoint.clone().or_else(|| find_setting(AzureConfigKey::Endpoint));
        let account = endpoint.or_else(|| find_setting(AzureConfigKey::AccountName));
        Ok(account.map(|account| account.trim_end_matches('/').to_ascii_lowercase()))
    }
}

#[cfg(test)]
mod tests {
    use super::super::options::BucketClass;
    use super::super::store_clock::StoreClock;
    use super::*;
    use crate::BucketOptions;

    /// It sends no request.
    #[tokio::test]
    async fn container_in_the_storage_account_of_the_database_is_refused() {
        let environment = Environment([("AZURE_STORAGE_ACCOUNT_NAME".to_owned(), "east".into())].into());
        let buckets = ["az://live/db", "az://mirror/db"].map(|url| {
            let options = BucketOptions::new(url).with_endpoint("http://127.0.0.1:1/east");
            Bucket::create(options, BucketClass::Regional, &StoreClock::default(), &environment).unwrap()
        });
        let [database, mirror] = [("database", &buckets[0]), ("mirror", &buckets[1])].map(|(subject, bucket)| Member {
            subject,
            bucket,
            environment: environment.clone(),
        });
        let error = mirror.require_separation(&database, &create_probe_path()).await.unwrap_err();
        assert!(error.to_string().contains("SLOTDB_MIRROR_AZURE_*"), "{error}");
    }
}
