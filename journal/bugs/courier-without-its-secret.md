# A courier without its Secret shut every client out

## Found by

A model that had not written the code, by reading the courier and then in the Kubernetes lab.

## How it showed

The Secret `shop-fleet` was deleted under a serving fleet, and the courier's pod was restarted. The clients' Secret got another password. After 100 s no write succeeded any more.

## Cause

The running courier put its Secret back only when it had something new to save. The next one found none, and founded another fleet.
The nodes refused that fleet, but the gateways took its certificates from their own Secret.

By the code, an outdated copy had the same kind of fault. The courier would have taken the stores and agents away from each node that the copy did not know, and handed out revoked keys.

## Fix

The courier reads its Secret in every pass, and puts it back if it is gone or outdated. Each delivery has the fleet's id and a count of the parts that have moved, and each node reports both.
A courier that knows less than a node does changes nothing, and says why. It founds a fleet only once every node that it would use has answered. An anchor refuses a delivery with a lower count.

## Test

`TestADeletedOrOutdatedSecretIsPutBack`, `TestACourierThatKnowsLessThanTheNodesStops`, `TestANodeRefusesADeliveryFromBeforeAMove`, and on kubelets `TestAFleetOutlastsTwoDeletedNodesAndTheLossOfItsSecret`.

## Cost

One more read of the API each second. An outdated copy can't be used at all, though it has the authority's key.
