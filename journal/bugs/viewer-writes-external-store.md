# A viewer's certificate could write to an external store

## Found by

An outside check of earlier fixes, by a model.

## How it showed

With the default TLS files, etcdctl and the viewer's key wrote a lock and deleted a record.

## Cause

The defaults worked only if etcd trusted the fleet's authority, and etcd knows nothing of roles.

## Fix

An external store over TLS is refused unless its client certificate is from another authority.

## Cost

A fleet that used the defaults must change its etcd's authority before it upgrades. An etcd that still trusts both can't be detected.

## Test

`TestAnExternalStoreThatTrustsTheFleetsAuthorityIsRefused` in internal/store/etcd.
