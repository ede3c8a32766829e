# A trust line gave anyone the guard's superuser on a released standby

## Found by

The manual listed it as a limit.

## How it showed

With `host all all all trust`, anyone could log in to a released standby as `cellmend_guard`, before and after its promotion.

## Cause

`release` takes the role's powers in single-user mode, and a standby's data can't be written.

## Fix

Where the role keeps its powers, `release` puts lines that reject it first in the `pg_hba.conf` that the server will read.

## Cost

`release` may edit a file outside the data directory, and fails before it moves anything if it can't. The role stays until it is dropped.

## Test

`TestNoTrustLineAdmitsTheGuardsRoleToAReleasedStandby`.
