# The manual's restore recipe could delete the repository

The recipe for a copy beside a shard set `PGBACKREST_SPOOL_PATH=$PWD`, so that it needed no rights to pgBackRest's own spool.
But `pgbackrest restore` begins by deleting `archive/STANZA` under its spool path. Run from `/mnt`, with the manual's repository at
`/mnt/archive`, the recipe therefore deleted every backup and all the WAL of the shard, and then failed for want of a backup.

It was found by following the page in a lab whose repository was `./archive`, and `strace` showed the removal. No release had the recipe.
The product was not affected, since it gives pgBackRest the replica's own `run` directory as its spool.

The recipe now uses a new temporary folder. With that, the same lab kept its repository, and the copy had the rows of the chosen time.
`TestThePagesRecipeRestoresADeclaredBackupAndSparesItsRepository` now runs the page's own text from the repository's parent folder, and fails with the old spool path.
