# A revocation list was obeyed whoever had signed it

## Found by

The project's own docs, which admitted it.

## How it showed

A list with the authority's name, signed with another key, shut the viewer out. In the same way a list with a damaged serial number would have let a revoked holder back in, with no message.

## Cause

Lists were parsed, and their signatures never checked.

## Fix

A list that names an authority of `ca.crt` must have its signature. Otherwise it counts as damaged: a part does not start, one that runs keeps the last good list, and `init` does not extend it.

The first thought was that this can't be done, since a replaced authority has its successor's name, and its sound list would stop every part. The key identifier tells the two apart, and such a list now revokes nothing.
To check at each handshake against the peer's chain would also cover intermediates, but would pass over a damaged list in silence.

That fix did the same for a list with a damaged key identifier, as an outside check, by a model, showed: a revoked holder was let in. A damaged issuer had always done so.
A list now counts as an authority's if either matches, or if it verifies with that authority's identifier put back.

## Cost

One more `stat` for each handshake. A replaced authority's list with no key identifier must be taken out with that authority.

## Test

`TestAListThatItsAuthorityDidNotSignRevokesNothing` and `TestNoDamagedBitOfAListLetsARevokedHolderIn`.
