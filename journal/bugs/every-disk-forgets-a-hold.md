# A hold is forgotten if every disk goes back

This is open. The manual admitted it, and a model wrote the case.

## How it shows

Every store and every host of a shard goes back to before a hold or a change of mode, and every agent restarts. The order is gone.

## Why no fix is possible

Every part is then in a state that it also had before the order. So the fleet can't tell this from a power cut at that earlier time, after which it must repair by itself.
Only the operator knows, and can give the order again.

## Test

`cases/open/every-disk-forgets-a-hold` is expected to fail. Its control shows that the hosts' copies are enough.
