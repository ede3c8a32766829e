# Every agent could sign for any address, and retire any host

The model that built [joining](../joining.md) listed this as not defended. The rest was found by a model that had not written the code. No release had it.

`init` gave every agent a signer, even in a fleet that never used a token. Parts also took any agent's word for the roster. So an agent's key could pass for a gateway with stock clients,
retire every host for good, or give a listed host another address.

Now only a cell with `joins-from` gets signers, and only then is the authority allowed one below it. A signer has name constraints for those networks and domains, which the parts check too.
A joined host's certificate has no role's DNS name, since any DNS name would stop OpenSSL from checking the common name, on which libpq falls back.

A retirement carries an operator's signature. Limiting it to the agent's own cell was the other option, but agents pass on each other's news, so that too would have needed signatures.
Each publication lists the retired hosts, which keeps their entries good after the authority is replaced.

`TestAFleetThatTakesNoJoinsHasNoSigner`, `TestASignerNamesOnlyTheMachinesThatItsCellTakesJoinsFrom` and `TestOnlyAnOperatorRetiresOrMovesAListedHost` show it.
