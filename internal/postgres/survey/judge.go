package survey

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

// maxLag is how far behind a standby may be. Writes stay stopped while it catches up.
const maxLag = 64 << 20

// Findings are what stands in the way of an adoption, and what it would change.
type Findings struct{ Blocks, Changes []string }

func (f *Findings) block(when bool, format string, args ...any) {
	if when {
		f.Blocks = append(f.Blocks, fmt.Sprintf(format, args...))
	}
}

func (f *Findings) change(when bool, format string, args ...any) {
	if when {
		f.Changes = append(f.Changes, fmt.Sprintf(format, args...))
	}
}

// Err is nil unless something blocks.
func (f *Findings) Err() error {
	if len(f.Blocks) == 0 {
		return nil
	}
	return errors.New(strings.Join(f.Blocks, "; "))
}

// Consent is what an operator has accepted, so that it does not block.
type Consent struct {
	// EmptyUnlogged gives up the rows of unlogged tables.
	EmptyUnlogged bool
	// TrustArchive vouches for a way of archiving that cellmend does not know.
	TrustArchive bool
}

// Judge judges one server.
func (s *Server) Judge(consent Consent) Findings {
	var f Findings
	list := func(names []string) string { return strings.Join(names, ", ") }
	unknown := server.CheckVersion(s.Version)
	f.block(unknown != nil, "%v", unknown)
	f.block(len(s.Mistakes) > 0, "its configuration files can't be loaded as they are, so correct them, or restart it: %s", list(s.Mistakes))
	f.block(s.UnusedMain, "the %s in its data directory is not in use, and would come into force: rename it", server.MainFile)
	f.block(len(s.Unsettled) > 0, "the cut-over restarts it, which could change what its data means, so reload it or undo the change: %s", list(s.Unsettled))
	f.block(!s.Standby && strings.EqualFold(s.Meaning["timezone"], "localtime"), "its timezone is localtime, which may differ on each machine: name the zone")
	unlogged := !s.Standby && len(s.Unlogged) > 0
	f.block(unlogged && !consent.EmptyUnlogged, "the cut-over would empty the unlogged tables, and restart the unlogged sequences, in the databases %s: "+
		"make them logged, or accept that with --empty-unlogged, and with `%s: unlogged` in the group's settings", list(s.Unlogged), server.ExpendableSetting)
	f.change(unlogged && consent.EmptyUnlogged, "the unlogged tables are emptied, and the unlogged sequences start again, in the databases %s", list(s.Unlogged))
	s.judgeArchive(&f, consent)
	f.block(len(s.Tablespaces) > 0, "tablespaces are not supported: move the data out of %s", list(s.Tablespaces))
	f.block(s.GuardRoleTaken, "the guard needs the name %s for its own role: rename yours", server.GuardRole)
	f.block(s.Patroni, "Patroni manages it: run patronictl pause, and stop Patroni on every machine")
	f.block(s.Paused, "its replay is paused")
	f.block(s.Settings["recovery_min_apply_delay"] != "", "it is a delayed standby: reset recovery_min_apply_delay, or leave it out")
	for _, follower := range s.Followers {
		f.block(follower.State != "streaming" || follower.LagBytes > maxLag,
			"its standby %s is %d bytes behind, in the state %s: wait for it", follower.Name, follower.LagBytes, follower.State)
	}
	s.judgeRules(&f)

	f.change(!s.Standby && !s.GuardRole, "the superuser %s is added for the guard at the cut-over", server.GuardRole)
	f.change(len(s.WeakRoles) > 0, "these roles can't log in until they have a SCRAM password: %s", list(s.WeakRoles))
	f.change(len(s.WeakCommits) > 0, "the commits of these roles will wait for a write quorum, whatever their synchronous_commit: %s", list(s.WeakCommits))
	f.change(len(s.PhysicalSlots) > 0, "these physical slots are dropped, since nothing can stream from them: %s", list(s.PhysicalSlots))
	f.block(len(s.StrandedSlots) > 0, "these logical slots are still on an earlier timeline, and a failover would lose them: "+
		"let their consumers catch up, or drop them: %s", list(s.StrandedSlots))
	f.change(len(s.LaggingSlots) > 0, "these logical slots are over 128 MiB behind, and every standby is sent their WAL, "+
		"or past 256 MiB a whole copy, while writes are stopped: %s", list(s.LaggingSlots))
	f.change(len(s.Carried) > 0, "%d settings from outside the data directory are copied into its %s", len(s.Carried), server.CarriedFile)
	f.change(s.Settings["synchronous_standby_names"] != "", "synchronous_standby_names will name only the guard")
	for _, setting := range server.Fixed(s.Version) {
		name, value, _ := strings.Cut(setting, "=")
		was, set := s.Settings[name]
		f.change(set && was != value && was != "remote_apply", "%s goes from %q to %q", name, was, value)
	}
	return f
}

func (s *Server) judgeArchive(f *Findings, consent Consent) {
	f.block(s.LacksHistory, "its pg_wal lacks the history file %08X.history, which standbys and restores need: "+
		"copy it there from the WAL archive, or from another server of the cluster", s.Timeline)
	f.block(!s.Standby && s.Settings["archive_mode"] != "" && s.Overdue > 0,
		"its WAL archive has lacked %d files since archive_command failed, or for over 10 s: let it catch up first", s.Overdue)
	unknown := s.Archiving(nil).Check()
	f.block(unknown != nil && !consent.TrustArchive, "%v, and give --trust-archive-command here", unknown)
	f.block(unknown != nil && !s.Standby && s.Settings["restore_command"] == "",
		"its WAL archive can't be searched for later timelines: give the server a restore_command that reads it")
}

func (s *Server) judgeRules(f *Findings) {
	rules, err := hba.Decode(s.Rules, 0)
	f.block(err != nil, "%v", err)
	f.block(!s.RulesInside && hba.NamesFiles(string(s.RulesText)),
		"pg_hba.conf is outside the data directory and includes other files: write their rules into it")
	for _, rule := range rules {
		why := rule.Unsupported()
		f.block(why != "", "pg_hba.conf line %d uses %s, which is not supported: its clients would be refused", rule.Line, why)
		f.change(why == "" && rule.Method == "trust", "the clients that pg_hba.conf line %d trusts will need a password", rule.Line)
		address, _ := netip.ParseAddr(rule.Address) // a word, such as all, is no loopback address
		f.change((rule.Type == "host" || rule.Type == "hostnossl") && rule.Method != "reject" && rule.Address != "samehost" && !address.IsLoopback(),
			"pg_hba.conf line %d goes on admitting other machines with no TLS, unless you make it hostssl", rule.Line)
	}
	f.change(true, "clients connect to the replica's port, under the host lines of pg_hba.conf; there is no Unix socket")
}

// JudgeCluster judges what no one server can tell.
func JudgeCluster(servers []*Server) Findings {
	var f Findings
	var primaries, standbys, followers int
	for _, s := range servers {
		f.block(s.System != servers[0].System, "%s and %s are different clusters", servers[0].Addr, s.Addr)
		f.block(s.Standby && s.Source == "", "the standby %s is not streaming", s.Addr)
		if s.Standby {
			standbys++
		} else {
			primaries++
		}
		followers += len(s.Followers)
	}
	if i := slices.IndexFunc(servers, func(s *Server) bool { return !s.Standby }); primaries == 1 {
		for _, s := range servers {
			lacked := s.Meaning.Lacks(servers[i].Meaning).List()
			f.change(len(lacked) > 0, "the standby %s takes these settings from the primary: %s", s.Addr, strings.Join(lacked, "; "))
		}
	}
	f.block(primaries != 1, "%d of these servers are primaries, and there must be one", primaries)
	f.change(followers > standbys, "%d standbys or WAL receivers that are not listed here will lose their source", followers-standbys)
	f.change(slices.ContainsFunc(servers, func(s *Server) bool { return !s.Standby && s.Settings["synchronous_standby_names"] == "" }),
		"replication is asynchronous now, and every commit will wait for a write quorum")
	return f
}
