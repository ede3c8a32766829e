# Certificates ran out unwatched, and an alert ended once one had

## Found by

An outside check under stress, by a model.

## How it showed

After a host's certificate ran out and its agents restarted, the metric said 730 days. A client's, viewer's or operator's certificate was never watched, nor one given to a gateway with `--tls-cert`.

## Cause

An end was learned only from a handshake that verified, and only by calling a server.

## Fix

A certificate that claims the right holder and has run out now counts. Agents also note the certificates of those who call them (pki/callers.go), and such a caller makes a new connection within 2 minutes of its renewal. The gateway's was added earlier in 0.3.

For those that nobody uses, `init` puts copies of the three certificates in the agents' bundles (pki/issued.go).

## Cost

An old copy that is never used, and was not replaced after a renewal, can't be seen: it is only on its holder's disk. A client built with 0.2 keeps its connection after a renewal, so the alert lasts until it restarts.

## Test

`TestAServersCertificateIsFoundNearItsEndAndPastIt` and `TestACallersCertificateCountsWhileItIsConnectedAndForAWhileAfter` in internal/pki, `TestAnAgentKnowsFromItsBundleWhenCertificatesThatNobodyUsesEnd` in cmd/cellmend, and `TestAnAgentSeesAClientsCertificateAndItsRenewalThoughTheConnectionIsBusy` in internal/transport/mtls.
