package shard

// RestoreCause is the cause in a record whose log was restored from a backup, and the name of that command in the history.
const RestoreCause = "restore"
