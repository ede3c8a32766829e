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

It was first on for every user. A tester, a model, then found that `ssh` refuses root's included configuration, since an ordinary user's namespace can map no other owner.
That would have stopped archives at an upgrade. libpq checks a key's owner in the same way. Copies that the user owns would mend the known files, but not all, and would go stale.
So an ordinary user must ask for it, with `--confine`. Root's namespace maps every user, and is always used.

That left the hole open on the packaged units, so the flag has gone again and every server is confined. The two directories that distributions include in `ssh`'s configuration are copied at each start.
A whole directory is copied, so a package's update leaves it stale until the next start, and never refused. Other included files, and libpq's keys, need a step in the upgrade.

## Other shards' archives

Archives are declared while other servers run, and a host has the specs of only its own shards. So two things were needed: finding the places, and changing the walls of a running server.

| Finding them | Result |
| --- | --- |
| The server's own settings | Rejected. A superuser can edit them, and a path such as `certs/s0001` would have shown the keys beside it. |
| The host's copy of the orders | Chosen, for the host's shards. It is hidden, so no superuser can change it. |
| Names such as `s0002`, in the usual folders and the unit's writable mounts | Chosen, for the rest of the fleet. |
| Hiding every writable mount, but for what the shard declares | Rejected on paper. An adopted cluster's `archive_command` is not declared, and would have stopped. |

The parent folder is covered and the other entries are put back, so a later shard's folder is never in view, and a server needs no mount for each shard.
No link is followed on the way to what is put back, since a superuser can plant one.

| Changing the walls | Result |
| --- | --- |
| A restart | Rejected. A new `archive_command` needs none today, and one group's `apply` would leave every other exposed until a roll. |
| A helper that stays in each namespace | Rejected on paper. It costs a process for each server, and the postmaster takes an unknown child's end for a crash. |
| `nsenter` | Rejected. It keeps capabilities only from util-linux 2.39 on. |
| A raw fork that joins the user namespace, and then runs this program | Chosen. It runs only when something has changed. It builds the new covers elsewhere and lays them over the old, so no moment is uncovered. |

The guard looks once a second, and before each archiving. A start waits 2 s at most for shared folders, since a mount that hangs must not keep a replica down.
Servers under root now have a mount namespace too, since all of them run as `postgres`.

Landlock, which was rejected above as the only means, is now the fallback. Its rules go stale, but an archive that then fails keeps its WAL and raises an alert.
It does not stop connections to sockets before Linux 7.1, so the guard's own sockets then admit only its descendants. With neither means a replica refuses to start, unless it is told to.

`cases/fixed/superuser-reads-a-later-group` runs the hosts with the unit's user, bounding set and read-only root, though not under systemd. Before this, its superuser reached seven things that it should not, and now none, also with Landlock.
