# Confining PostgreSQL servers

A host's servers run as one user, and the host has no privilege with which to give each its own. These were the ways to keep [one's superuser from the others](bugs/superuser-reads-other-shards.md).

| Design | Result |
| --- | --- |
| Landlock, with a list of what a server needs | Rejected on paper. An archive command, an extension or `COPY` may use any path, so an upgrade would stop some. |
| Landlock, allowing all but the secrets | Rejected on paper. It can only allow, by inode, so each entry of `/etc` and `/var/lib` would need a rule. A file that is later replaced, such as `resolv.conf`, would be refused. |
| The guard's filter of system calls | Rejected on paper. Each open would wait for the guard, and the caller can change the path once that has read it. |
| A user and a mount namespace | Chosen. It hides a few directories, and leaves the rest as it is. |

The home's inherited descriptor is opened again inside, since its `..` leads to the mounts outside. All of `certs/` is covered, since a renewal's rename would take a mount off a single key.
Under root the files' modes already keep the user `postgres` out, but for other servers' directories in `/proc`, so the user namespace is enough.

A mount namespace misses later mounts where those are private. The guard could then find the archive's marker while the server wrote to the disk beneath. So it also compares the folder with the one that the server sees.

A machine that allows no user namespaces runs its servers unconfined, with a line in the log. Refusing would take its replicas down at an upgrade.

It was first on for every user. A tester, a model, then found that `ssh` refuses root's included configuration, since an ordinary user's namespace can map no other owner.
That would have stopped archives at an upgrade. libpq checks a key's owner in the same way. Copies that the user owns would mend the known files, but not all, and would go stale.
So an ordinary user must ask for it, with `--confine`. Root's namespace maps every user, and is always used.

That left the hole open on the packaged units, so the flag has gone again and every server is confined. The two directories that distributions include in `ssh`'s configuration are copied at each start.
A whole directory is copied, so a package's update leaves it stale until the next start, and never refused. Other included files, and libpq's keys, need a step in the upgrade.
