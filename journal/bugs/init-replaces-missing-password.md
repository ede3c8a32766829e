# `init` silently made a new password

## Found by

An outside check, by a model.

## How it showed

With `password` missing from the fleet's directory, `init` made another and put it in every host's bundle. The databases and their clients still had the old one.

## Cause

It made whatever was missing.

## Fix

Once it has run in a directory, it refuses, and says to copy the file back or write a new one.

## Cost

Deleting the file is no longer a way to change the password.

## Test

`TestInitDoesNotReplaceAPasswordThatHasGoneMissing` in cmd/cellmend.
