# A declared setting that needs a restart could not be taken out

## Found by

An outside check of the operator's tools, by a model.

## How it showed

After `max_files_per_process` was taken out of the file, every `apply` of that group failed its trial: "cannot be changed without restarting the server".

## Cause

The guard excused errors of settings that wait for a restart by the `name` in `pg_file_settings`. For a setting that is no longer in any file, that is null.

## Fix

The name is then taken from the error's text, which PostgreSQL does not translate there.

## Cost

None.

## Test

`TestDeclaredSettings` in cmd/cellmend-postgres.
