# A host that was broken into learned the fleet's password

**Found** by an outside check, by a model.

**What happened.** A listener with a host's key took a simdb primary's port, and the gateway sent it the password that opens every shard. A PostgreSQL gateway would pass on a demand for the password, which a stock client answers.

**The fix, for simdb.** The gateway and the Go client send a proof in its place: SCRAM's key for the replica's salt, masked by a signature of the TLS connection. The host's verifier checks it, so no bundle changes.
A host that names another machine's salt can neither take the mask off nor use the proof elsewhere. It costs a round trip for each connection, which a failover's early connection to the successor makes ahead of time.

A released replica takes only the password, and any host can claim to be one. So something that no host controls must say when that is over:

| Design | Result |
| --- | --- |
| A key in `cellmend.yaml` | Rejected. It would be off by default, or else break released clients that read a new fleet's file. |
| A mark in the certificates | Rejected. `init` does not know what the machines run. |
| A field of the record | Rejected. Clients take records from replicas too. |
| A field of the spec, which agents put in routes | Chosen. `apply` sets it once every host and simdb replica is new, and never clears it. A client that has seen it on any shard keeps to it. |

**The fix, for PostgreSQL.** A gateway ends a session whose replica asks for anything but SCRAM, at the login or later.

**Still open.**

- A stock client at a replica's own port sends what it is asked for, and no change to cellmend prevents that.
- MySQL's gateway passes the client's TLS through, and `caching_sha2_password` needs the password itself whenever the server's cache is cold. To close that, the gateway must end TLS, with a certificate that
  today's clients accept, and log in with a password derived for the shard. The documented login with the fleet's password at a replica's port would then stop working. It was not tried.
- A host can relay a PostgreSQL client's SCRAM exchange to another shard, and get one session there. The gateway would have to know each role's salt on each shard to notice.

**Tests.** `TestAProofOpensOnlyItsOwnMachineAndConnection`, `TestAProofLogsInOnlyOnItsOwnConnection`, `TestAReplicaThatTakesNoProofGetsThePasswordOnlyDuringAnUpgrade`,
`TestNoHostTakesBackTheWordThatReplicasTakeProofs`, `TestNoDemandForThePasswordItselfReachesAClient`, and `cases/fixed/host-learns-the-password`.
