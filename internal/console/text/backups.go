package text

import (
	"cmp"
	"time"

	"cellmend/api"
)

// Backups writes the backups of some shards.
func Backups(shards []string, of map[string][]*api.Backup) string {
	var p page
	var rows [][]string
	for _, name := range shards {
		for _, b := range of[name] {
			kind := "incremental"
			if b.GetFull() {
				kind = "full"
			}
			took := time.Duration(b.GetEndedUnixMs()-b.GetBeganUnixMs()) * time.Millisecond
			ended := second(b.GetEndedUnixMs())
			rows = append(rows, []string{name, b.GetLabel(), kind, ended, took.String(), size(b.GetBytes()), size(b.GetStoredBytes())})
		}
	}
	if p.table("SHARD BACKUP KIND ENDED TOOK DATA STORED", rows); len(rows) == 0 {
		p.line("There are no backups yet.")
	}
	return p.String()
}

func second(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

func (p *page) groupBackups(o *api.Overview) {
	var rows [][]string
	var old, prepared []string
	for _, g := range o.GetGroups() {
		b := g.GetBackups()
		if old, prepared = append(old, b.GetKeepOldData()...), append(prepared, b.GetPrepared()...); b.GetShards() > 0 {
			oldest := age(o.GetNowUnixMs(), b.GetOldestGoodUnixMs())
			rows = append(rows, []string{g.GetName(), number(b.GetShards()), oldest, some(b.GetOverdue()), some(b.GetFailing())})
		}
	}
	p.table("BACKUPS-OF SHARDS OLDEST-LAST-GOOD OVERDUE FAILING", rows)
	p.restoreLeftovers(old, prepared, "SHARD")
}

func (p *page) restoreLeftovers(old, prepared []string, shard string) {
	if len(old) > 0 {
		p.line("Data from before a restore or an upgrade is kept on %s: `cellmend restore %s --discard-old` deletes it.", some(old), shard)
	}
	if len(prepared) > 0 {
		p.line("A restore is prepared on %s: `cellmend restore %s --cancel` frees its room.", some(prepared), shard)
	}
}

func (p *page) shardBackups(r *api.ShardReport) {
	var own *api.Backups
	var old, prepared []string
	for _, s := range r.GetInspection().GetReplicas() {
		id, b := s.GetMember().GetId(), s.GetStatus().GetBackups()
		if id == r.GetInspection().GetRecord().GetPrimary() {
			own = b
		}
		if b.GetKeepsOldData() {
			old = append(old, id)
		}
		if b.GetPrepared() {
			prepared = append(prepared, id)
		}
	}
	if own.Scheduled() {
		line := "age of the last good backup: " + cmp.Or(age(r.GetNowUnixMs(), own.GetLastGoodUnixMs()), "there is none")
		if own.Overdue(r.GetNowUnixMs()) {
			line += " (OVERDUE)"
		}
		if earliest := own.GetEarliestUnixMs(); earliest != 0 {
			line += "; a restore can go back to " + second(earliest)
		}
		p.line("%s", line)
	}
	if own.GetFailure() != "" {
		p.line("Backups are FAILING: %s", own.GetFailure())
	}
	if made := own.GetUpgraded(); made != nil {
		p.line("It was upgraded from version %d to %d, at %s.", made.GetFromVersion(), made.GetToVersion(), second(made.GetAtUnixMicros()/1000))
	}
	if made := own.GetRestored(); made.GetPoint() != nil {
		p.line("It was restored to %s, at %s.", made.GetPoint().Words(), second(made.GetAtUnixMicros()/1000))
	}
	p.restoreLeftovers(old, prepared, r.GetShard())
}
