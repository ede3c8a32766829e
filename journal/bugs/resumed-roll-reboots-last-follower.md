# A resumed roll rebooted a shard's last follower

## Found by

An outside check of the operator's tools, by a model.

## How it showed

`roll --exec` failed and left a host drained. The shard's other follower then went down, and `--resume` ran the reboot all the same. The shard took no writes until the machine was back.

## Cause

Only a new drain was checked, and this host had one already.

## Fix

The roll makes the drain's check again just before every `--exec`, and waits. It skips that for a host that is wholly off, since the command may be what starts it.

## Cost

Two more reports for each host. An agent of 0.2 does not make the check.

## Test

The runbook's script disturbed/3-resumed-command.txt.
