# Hosts, apply and the files

## How a host knows what runs

Replicas outlive their host, so a new host must find them, and must never kill a stranger that has an old pid. A pid file with a start
time was the first idea. It leaves a window between the fork and the write, and knows nothing of a replica started by hand. Instead a
replica holds a POSIX record lock, and the host asks the kernel who has it. The host then remembers nothing, so there is no adoption
step to get wrong. To kill, it opens a handle on that pid and checks the lock again.

The trap is that a process loses such a lock when it closes any handle on the file, so a packed host never asks about its own replicas.

## A kill that races a fence

A running replica takes tokens without its host. If the host checked a kill's token, spent a sync on its own file and then killed, the
replica could be fenced and promoted in between. So the host checks again after the sync. That left a window of one read, which
[a flag has since closed](bugs/kill-lands-after-fence.md).

## A witness on a disk

Following docs/deploy.md on one machine put the witness directory on a disk, with a warning to clear it after a reboot. A warning is
no fix: a machine restored from an image would bring back an old disk with a witness that agrees. The host now notes the kernel's boot
id there, and drops the witnesses when it differs.

## Apply

- With 300 shards of three and then 150 of four, on cells of 4, 4, 4 and 5 hosts, hosts held from 82 to 91 replicas: the group with no
  choice of cells came last, and undid the balance. Such groups are now planned first, and every host has 86 to 90.
- Nothing records an apply's progress. A replica that was placed for a generation above its shard's spec is taken up by the next plan.
  The test kills an apply every 0.7 ms of virtual time, and checks that the next leaves no stray.
- A host can die between placing a replica and registering it. While a cell has a host that is gone, new names there skip seven
  numbers, so that the stray is a surplus replica when it returns, and not a second one by the same name.
- Planning 36,000 shards on 1,000 hosts takes 0.47 s (`BenchmarkPlan36000Shards`). Applying them took 49 s, of which 43 went in placing
  120,000 replicas, and 2.9 s when repeated: real stores and 16 hosts on one busy machine, on a tmpfs, with no agents and nothing started.

## What strict YAML let through

goccy/go-yaml's strict mode still read `shards: 3.600` as 3, `010` as 8, the name `007` as `"7"`, and `replace-after:` with nothing
after it as the default. The first would have divided a fleet's keys among three shards for good. One walk of the syntax tree beside
the Go type now holds each scalar to what was typed. The same walk reports the first unknown key, where the library reported a random one.

A file of 40,000 keys took 7.9 s to refuse. Keys in one mapping are now counted before parsing, and it takes 0.2 s.

## How files are read in version 0.4

- CRLF, a byte-order mark and UTF-16 with one read the same as plain UTF-8. Letter case does not matter in keys, names or keywords.
- An unknown or repeated key, a second document, a tag, or a number that is not whole where a count belongs, is an error. So is a
  key with no value, unless it takes a list or a mapping. An error gives the file, line and cause, and nothing changes.
- A name is up to 63 letters, digits and inner hyphens. A duration has a unit: `500ms`, `20s`, `5m`.
- Anchors, aliases and `<<` work. A file may have 1 MiB, 32 levels, 4,096 keys in one mapping and 1,048,576 values, counting what aliases stand for.
