package shard

// RestoreCause is the cause in a record whose log was restored from a backup, and the name of that command in the history.
const RestoreCause = "restore"

// UpgradeCause is the same for a major upgrade.
const UpgradeCause = "upgrade"

// UpgradeGivenUpCause is the cause in the record of a shard that was fenced for an upgrade, and kept its old data.
const UpgradeGivenUpCause = "upgrade-given-up"
