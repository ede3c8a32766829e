# The full fleet, with nodes and the new rules for slow machines

## The questions

One machine can't answer these, since it has no network between its replicas, and carries a fifteenth of the load.

1. Do the new rules for slow disks and sick machines keep P1, with no needless failover, on 32 machines? If not, what breaks it?
2. What do nodes gain by themselves, and with gated commits and more connections, beside plain servers?
3. Where does the time go now? Do 200,000 pooled connections, and the simdb fleet, work at that size?
