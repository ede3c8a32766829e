# A machine with a new address stranded its replicas

## Found by

A model, from reports of the same fault in pg_auto_failover and the Kvrocks controller.

## How it showed

A follower's machine came back with another address, and the operator corrected the configuration. Its host started the replica at the old address again and again.
With a second host in the cell, the replica was replaced by a whole copy.

## Cause

A replica's addresses were fixed when it was placed, in its placement and in every record.

## Options

| Option | Result |
| --- | --- |
| Replace the replica on its own host | It copies all the data, and can't work if every member has moved. |
| Keep only ports in records, and look machines up | Replicas and clients read no configuration, and those of 0.3 need whole addresses. |
| Move the replica with its host, and renew the record | Chosen. |

## Fix

A host moves a replica to its own machine's address as it starts it. A replica's status says where it listens, and each term change uses and records what it has been told.
An agent asks a replica at the record's address, and also on its host's machine if that is another, so a shard whose machines have all moved can be found.
The fault `address-changed` renews the term of a shard that serves. A caller checks the host's name in the certificate, so whoever has the old address is not mistaken for the replica.

## Cost

About 150 lines were added, and 5 removed. A status is about 70 bytes longer.

## Test

internal/lab/sim/address_test.go.
