# The replacement of a never-promote replica could lead

## Found by

Outside checks of the core and of the operator's tools, by models.

## How it showed

Once an agent had replaced a replica that `never-promote` named, the replacement became primary, and `apply` refused the unchanged file.

## Cause

The bar matched present names only, and only a replacement's own cell knew whose place it had taken.

## Fix

The record lists heirs: members that took the place of a barred replica, with its name. The planner and `apply` read them.

## Cost

A new field in the record. Agents of 0.2 keep it and do not obey it, and a swap that one of them makes records no heir.

## Test

`TestAReplacementInheritsABarOnLeading`, in internal/repair.
