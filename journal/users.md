# A user for each kind of unit

## The problem

All four units ran as `cellmend`. A PostgreSQL superuser can read any file that its server can, so one shard's administrator had the keys of the machine's agent and store members, and with them the fleet.

## Options

| Option | Verdict |
| --- | --- |
| One user, with `InaccessiblePaths` in each unit | A process can read through `/proc/PID/root` of any other that has its user. |
| `LoadCredential` | systemd copies the files once, at the start. Renewals and revocations would need a restart. |
| A bundle for each unit | Every path in the manual changes, and a machine that is upgraded with its old bundle does not start. |
| **One bundle, with owners set by `cellmend protect`, which each unit runs as root before it starts** | Chosen. An old bundle works after the package is upgraded. |

Hosts keep the user `cellmend`, since their data is large and replicas run on through an upgrade. systemd hands a store's directory to its new user by itself.

`protect` runs as root on a configuration that 0.3 left owned by `cellmend`. So it works through `os.Root`, and passes over links: that file can't steer it outside the bundle.

## Not tested

The test reads a protected bundle as each user. No test starts the units under systemd.
