package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
)

// RestoreCause is the cause in a record whose log was restored from a backup, and the name of that command in the history.
const RestoreCause = "restore"

// UpgradeCause is the same for a major upgrade.
const UpgradeCause = "upgrade"

// UpgradeGivenUpCause is the cause in the record of a shard that was fenced for an upgrade, and kept its old data.
const UpgradeGivenUpCause = "upgrade-given-up"

// ErrTakesWrites refuses a restore to the end of the archive, for a shard whose primary serves.
var ErrTakesWrites = errors.New("it takes writes, so it has more than its archive does: give a time")

// CheckPrimaryGone fails if a record's primary gives no answer, and yet a replica that does is in touch with it.
func CheckPrimaryGone(record *api.Record, answers map[string]*api.Status) error {
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		if answers[record.GetPrimary()] == nil && answers[id].GetContact() == api.Contact_CONTACT_OK {
			return fmt.Errorf("%s is in touch with the primary %s, which may therefore be taking writes", id, record.GetPrimary())
		}
	}
	return nil
}

// CheckAllSeen fails if a member or another known replica may have writes, or be taking them, that the answers do not show.
// So may any in the cells whose replicas are unlisted. The operator has given up the waived replicas and cells.
func CheckAllSeen(record *api.Record, known []*api.Member, unlisted []string, answers map[string]*api.Status, waived []string) error {
	if err := CheckPrimaryGone(record, answers); err != nil {
		return err
	}
	for _, m := range slices.Concat(record.GetCohort(), known) {
		if id := m.GetId(); answers[id] == nil && !slices.Contains(waived, id) {
			return fmt.Errorf("%s does not answer, and may have more than the archive does. If it is gone for good, add --lost", id)
		}
	}
	for _, cell := range unlisted {
		if !slices.Contains(waived, cell) {
			return fmt.Errorf("the store of cell %s does not answer, and an observer there may have more than the archive does. "+
				"If it has none, or is gone for good, add --lost", cell)
		}
	}
	return nil
}

// CheckNoneHasMore fails if the replicas that answer could give back more than data which was prepared up to the end of the archive.
// That takes a longer log and sound files to apply it to, which need not be the same replica's.
func CheckNoneHasMore(answers map[string]*api.Status, prepared *api.Prepared) error {
	var longer string
	var soundFiles bool
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		a := answers[id]
		if a.GetServing() {
			return ErrTakesWrites
		}
		end, restored := PositionOf(a.GetPosition()), a.GetBackups().GetRestored().GetTerm()
		if end == (Position{}) || restored < prepared.GetLastRestore() {
			continue // it has nothing, or only what an earlier restore gave up
		}
		if restored > prepared.GetLastRestore() || end.Index > prepared.GetIndex() {
			longer = id
		}
		soundFiles = soundFiles || a.GetDamage() == "" && a.GetUnready() == "" && a.GetDisk() != api.Disk_DISK_DAMAGED
	}
	if longer == "" || !soundFiles {
		return nil
	}
	return fmt.Errorf("%s has more than the archive does. `cellmend explain` says how to go on from that, or give a time to give it up", longer)
}
