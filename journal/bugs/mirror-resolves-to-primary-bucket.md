# The mirror and the witness landed in the primary's bucket (1.2)

**Found by** a tester, a model: `reports/virtual_hosted_mirror_lands_in_primary_bucket`. The cases of Azure and of the KMS key came from reading.

**Symptom.** With virtual-hosted requests, `mirror add s3://west/...` succeeded, and every object was in the primary's bucket.

**Cause.** The mirror inherited an endpoint that names one bucket. On Azure it inherited the storage account, and with it the region.

**Fix.** `mirror add` writes a probe object to the mirror and to the witness, and lists that prefix with the settings of each other bucket. It refuses
if the object appears. That covers any alias of a server, which a comparison of settings, as `backup` has, does not. Two containers of one Azure
account are refused by their settings. A mirror in another region also inherited the ARN of the primary's KMS key, and setting its own discarded the
primary's credentials; the key now goes with the region, and a key of the wrong region is refused by name.

**Not refused.** A URL that has the primary's own bucket name and endpoint, since it states where it is. If the credentials of one bucket may not list
the other's prefix, the probe shows nothing.

**Tests.** `add_refuses_a_mirror_or_a_witness_that_resolves_to_another_of_the_buckets`, `container_in_the_storage_account_of_the_database_is_refused`,
`mirror_in_another_region_needs_its_own_kms_key_and_keeps_the_credentials`. Neither Azure nor KMS was run against the real service.

**Cost.** Up to two PUTs, three listings and two DELETEs for each `mirror add`.
