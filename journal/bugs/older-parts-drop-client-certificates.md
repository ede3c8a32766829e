# `apply` took `client-certificates` beside parts that don't know that key

**Found by** a tester, a model, as a lead. It had shown the same with [replicas for reports](../replicas-for-reports.md#taken-out). The harm was not reproduced with certificates.

**Cause:** `apply` refused only parts below protocol level 4, which `92c9a090` has too.

**Fix:** this build has level 5. `apply` checks the agents' and hosts' levels, and asks each of the shard's replicas for its own.

**Cost:** one request to each replica of a shard that gains an authority.

**Test:** `TestClientCertificatesWaitForTheEndOfAnUpgrade`.
