# Revoking an agent cut off the hosts that it had signed for

The model that built [joining](../joining.md) documented this, and it was mended by a model that had not written the code. No release had it.

A joined host's chain has its signer, so revoking an agent closed the connections of those hosts' replicas until they had renewed. With no other signer in the cell, that lasted until the operator had copied a bundle.

The cut gained nothing, since any host in the roster is renewed on proof of its key alone. So a part now overlooks the signer's revocation for a host that is in its roster and not retired.
A revoked agent can add nobody to the roster. The host still renews, for the sake of stock clients, as soon as it hears that an agent knows of a revocation.

`TestAHostInTheRosterOutlastsItsSigner` shows it.
