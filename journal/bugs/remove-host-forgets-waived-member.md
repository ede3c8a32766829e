# `remove HOST` forgot a waived member, and left its cohort short

## Found by

An outside check of the operator's commands, by a model.

## How it showed

After a waiver, in a group with a long `replace-after`, `remove` of the lost hosts replaced nothing. Once the agents had restarted, the cohort stayed at 2 of 4. For a lost observer, the command waited out its timeout.

## Cause

A waived replica is neither a member nor an observer, so the agent let its host be forgotten. The command ordered replacements only for members.

## Fix

The agent refuses until a waived replica has a replacement. The command orders one for each replica there whose fault only a replacement cures.

## Cost

Such a host can't be removed while its cell has no room, as with a member's.

## Test

`TestAHostIsNotForgottenWhileItsWaivedReplicaAwaitsAReplacement` in internal/console.
